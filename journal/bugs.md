# Bugs

What a test or a run found in landed code.

**A lost vote was repeated just too late.** With exactly 11 devices and 2% of messages lost, 544 of 756 seals needed another
round. A device repeated its votes after 200 ms, which was also how long the others waited for a missing prevote. Found by the
seal's delay measurement. The first repeat now comes after 100 ms, and 85 of 1,472 do (`seal.md`).
