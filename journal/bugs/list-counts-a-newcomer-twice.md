# A list counted another command's payment twice

An independent test of the clients ran twelve lists at once in one wallet. Six of 99 were refused for lack of money, although the balance covered all.

A list takes the payments that other commands have filed since its check off what it had to spare. But the balance that it had read could lack them already, and it took off their whole maximum fees.

Before it refuses, it now reads the funds again, as a single payment does. It still counts its own rows that it has sent twice then, which errs towards refusing.

`a_list_is_paid_if_a_command_that_has_overtaken_it_has_left_enough` failed without the fix. Its first version passed without it, because it let the other payment be saved.
