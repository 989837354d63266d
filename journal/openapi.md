# An OpenAPI document that other people's tools can use

## The problem

The document was made from the routes' declarations, and only our own tests had read it. openapi-python-client dropped the models of a withdrawal, a transfer and every event, so a generated client could not pay.
Schemathesis 4.32 with its defaults reported 44 failures in 448 cases.

## What was wrong

| Finding | Cause | Fix |
|---|---|---|
| The generator dropped actions and events. | An enum's variants were anonymous members of a `oneOf`. | Each variant is a schema of its own, such as `WithdrawAction`. |
| 22 valid calls were refused. | Accounts, ids, signatures and cursors were any `string`. | They have patterns. Accounts and addresses have formats, since no pattern states a checksum. |
| 9 invalid calls were accepted. | `u64` was called `int64`, and `u32` was called `int32`. The second would have made a Java client overflow at customer 2^31. | Every integer has its true maximum, and a format that holds it. |
| 13 wrong methods got 404 or 400. | One code served both a wrong path and a wrong method. | The status is 405 with `Allow`. The `code` stays `no_such_route`. |
| `Larkspur-Seen`, `Last-Event-ID` and the operator's cookie were missing. | Middleware handles them, so no route declared them. | They are added to each operation. |

## Options

- **Annotate each field, or complete the document afterwards.** Patterns on fields would have repeated one regular expression in some forty places, across types that the wallet shares. One pass over the finished JSON
  (`routes/document.rs`) states each form once, by the field's name. A new field with a new name gets no pattern, and the test then reports it.
- **"A nonce or a last height" as a `oneOf`** would make a generator write two models of a request. `if`, `then` and `else` say the same to a validator, and generators skip them.

## The meaning of an enum's values

utoipa writes an enum without fields as a bare list of strings, so the document named the error codes, causes and states but explained none. We noticed when we shortened the guide and referred its readers there.

OpenAPI 3.1's own form is a `oneOf` of constants, each with a description. We did not try it, because it changes the released schemas and what generators make of them. `x-enum-descriptions` is read by only some tools.
So each enum's description ends with a list of its variants' doc comments, which strum supplies. An error code also has its remedy, its status and whether it is retryable, from the functions that fill in a real error.
The enums are named by hand in `api/src/meanings.rs`, and a test fails if the document has one that is missing there.

## What the test allows, and why

With no settings schemathesis still reports calls that no schema can rule out: a wrong checksum, a wrong signature, or parameters that do not go together. The test teaches it the two formats, and allows 422 and 503 everywhere and 400 on five routes.
JSON Schema counts `3606.0` as an integer, and the node does not. We kept that, since an amount that has passed through a float is better refused.

The test must make the same calls in every run, so it has a fixed seed and learns nothing from answers. That leaves out the stateful phase. The first run took 222 s, nearly all of it in waits of a second for a random `Larkspur-Seen`, so the header is fixed.

The generator writes no reader for server-sent events, and its function for a stream cannot work. The test reads the lines itself and parses each with the generated model.
