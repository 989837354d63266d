# A statement dropped its last second

An independent test of the clients took one statement to 23:59:59 and the next from 00:00:00. An entry that was dated 23:59:59 was in neither.

Blocks have milliseconds and entries show seconds, but `--to` meant one millisecond. A time without a fraction now means its whole second. Two statements that name the same time as end and start both have that second.

`a_day_is_all_of_that_day_in_utc_and_a_time_needs_its_zone` had demanded the millisecond. It now demands the second, and failed without the fix.
