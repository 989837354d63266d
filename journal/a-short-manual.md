# A short manual

## The problem

Release 0.3.0 had 62,000 words of documents, and this release's features took them to 78,000. The README had 3,011 words, most of them an unranked list of 56 "open bugs".
Each fix had added a sentence about its own case, so a page read like the branches of the code. The aim was 40,000 words, and 1,200 for the README.

## Options

| Option | Verdict |
|---|---|
| Compress the sentences | Rejected. That is how the hardest passages came about. |
| Move reference tables into files beside the code, which would not be counted | Rejected. The reader would have as much to read. |
| **Keep each rule, reason, format and upgrade step, and leave single cases to the code** | Chosen. |

| Page | Words before | After the first pass | What went |
|---|---|---|---|
| The changelog | 9,549 | 2,198 | Some 200 single fixes, which [the bugs' folder](bugs/README.md) has, and steps that a later release replaced |
| The runbook | 9,221 | 5,764 | Explanations that the status and the commands already print. Every command stayed. |
| The threat model | 8,632 | 3,042 | The table of 63 open risks, which repeated the sections above it |
| The signing policy | 6,010 | 1,826 | The coordinators' tactics, on which no guarantee rests |
| Scenarios | 5,354 | 1,597 | The details of the report, which its types document |
| Formats | 9,450 | 8,156 | Little, since a verifier needs every byte |

## What went wrong

The first pass made several sentences false, always by dropping a qualifier. "A false server cannot make up deposits" is untrue of exactly the networks that upgrade from a simulated Basalt.
[An independent review](checks/review-of-the-sorting.md) against the old pages and the code found those, and restored about twenty limits and steps.

The README's first command had not worked for some time, because two crates named a default binary. No test ran it. CI now runs the guides' commands, though still not those that begin with `cargo`.

## The two slips in lists stay

A spreadsheet can round a list's amounts together with their sum, and can shift a cell into a deleted reference's place. Each has a complete cure: never trust a file's own total, and refuse an empty last cell behind the references.
Both cures refuse ordinary files, such as one with a total and no flag, or one with an empty note. The damaged file is the same as a sound one, byte for byte. So we kept the rules, and the README names the slips among its five limits.

## The members' fee was left out

It changes every withdrawal's fee, the supply check and all three judges. Nobody could have attacked it before the release was frozen, so [its draft](seats-need-a-signer.md#the-members-fee-is-not-built) stays a prototype.
