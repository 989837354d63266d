# Finding the rows that a spreadsheet has rewritten

## The problem

A list that is opened and saved between two runs comes back with `7` for `007`, or `2027/01/01` for `JAN-01`. The chain takes that for a new reference. The wallet has to find the earlier spelling,
whichever machine or release used it, at a node that need not keep an index. And a new row that merely has an earlier row's recipient and amount, as a salary has, must still be paid.

## Options

| Option | Why not |
|---|---|
| Ask the node for each spelling that a row could have had. | A number has up to 63 paddings, so 100,000 rows would take 50 minutes at the rate limit. That is why 0.2.0 took a sample. A rounded number or a date has too many to list. |
| Refuse references that look like dates or numbers, on the first run. | It refuses ordinary lists of invoice numbers, and does nothing for what 0.2.0 has paid. |
| Refuse a row that equals an earlier payment in recipient and amount. | It refuses every salary, and misses a cancellation, which names neither. |
| Remember the lists in the outbox. | Another machine has none. |
| Have the node index references by a normal form. | It would put a model of spreadsheets into every signer's store, and each correction of the model would be a migration. |
| Page through the account's requests. | The saved ones need the index, which is off by default. |
| **Read the blocks, and compare in the wallet.** | It needs nothing new of the node. It is slow on a long chain, so the wallet keeps what it has read. |

The wallet reads only if a row that is not recorded could be a number, a date, a time or a truth value, or begins with a mark. [Any word may be a month](bugs/month-in-another-language.md), so that is most lists.
It reads the requests that are not saved, then the sealed blocks, then its own outbox. The references in each run of 250 sealed blocks go into a file of their own, which never changes. So there is nothing to lock, and an interrupted run loses little.

## The model

We gave 140 texts to Gnumeric 1.12.55 and to LibreOffice Calc, in American and German settings. They disagree: `JAN-01` became `2027/01/01`, `01/01/27` and `01/01/01`. We had no Excel, and added its formats from memory.
So a text has a set of readings, and two texts are twins if they share one. Some readings are rough, such as a number cut to 15 digits or a date without its year. Sharing only those does not count,
or `123456789012345678` would be a twin of the next id, and one New Year's Day of the next.

Two dates that are written alike with other numbers, such as `01/02/2027` and `02/01/2027`, are no twins. A file would have to pass between two spreadsheets that disagree, and the opposite rule would refuse daily payments on a third of the year's days.

Our first model, from those texts alone, missed four kinds that an independent test found. We then generated 30,000 random texts and 4,356 dates, had five set-ups of the two programs save them, and compared.
All 5,217 rewritings of the dates are caught. About 540 of the other 6,786 are not. Those that we looked at were overflowing or negative times, numbers with over 20 digits and a fraction, and mixtures such as `307.506/12`.

So there is a net under the model. If an earlier reference has no word in it, or begins with a mark, and the model has no reading for it, then any number, date or time of another shape counts as its twin, for the same recipient and amount.
We did not widen that to all references that a spreadsheet could rewrite. It would refuse a salary under `2027-02` after `2027-01`, and with the exception for a shape it would have caught none of the four kinds.
The net costs a refusal when an account goes over from references such as `12-345-678` to plain numbers, and repeats a payment.

Taking any number for a year put `1001-1` and `1101-1` under one key, which made them twins and made 100,000 such rows take 50 s. A year outside 1900 to 2099 now keeps all its digits, and has the short one only as a rough reading.

A twin stops the list if it was cancelled, or paid the same recipient the same amount. An amount that is the other one rounded counts as the same, since the spreadsheet saves what it shows.

## Cost

The first such list on a machine reads the whole chain. The default rate limit allows 2,000 blocks a second, so a year's million blocks take about nine minutes, which we computed and did not run. Later lists read at most 250 old blocks again.
`submit` makes the same check, since a file may have been signed before the other spelling was paid.

An honest `8` is refused if `008` paid the same recipient the same amount, or was cancelled. Nothing could tell it from a rewritten one. It needs another reference.

## Ordinary lists afterwards

These are single runs of a debug build of 9494fbb2, in which lists also file their batches. Nine nodes at 100× speed shared three cores, Basalt mined a block every 0.4 s, and the rate limit did not bind.

| Command | Rows | Time | Result |
|---|---|---|---|
| `prepare` | 100,000, with padded numbers for references | 4.7 s | |
| `pay --wait` | The same | 71 s | Basalt's blocks pay each row once, and exactly. |
| `pay` | 99,997 new ones, and 3 of those without their zeros | 7.1 s | It is refused. |

Four lists were also saved again in 253 ways. None was misread, and none is refused that 0.2.0 took.

We ran such lists again once [any word could be a month](bugs/month-in-another-language.md), with a debug build on a busy machine. `pay --wait` paid 100,000 rows of `order-N` in 99 s, each once and exactly, and a second run paid none.
`prepare` took 8 s for that list, and 13 s for 100,000 references that could all be dates. Three lists were saved again in 194 ways. None was misread, and the same 76 were refused as before the change. Three of those only had exponents in their amounts, which may have been rounded.

## What it cannot see

A rewriting that the model lacks, if the reference has another reading or the row was cancelled. A format that the user has chosen and that drops information, such as `Jan-27` for `2027-01-15`, is one. Nor does a node know what waits only at other nodes.
