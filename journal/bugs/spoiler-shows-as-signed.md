# A signer that spoiled a session was shown as having signed

We noted this when we built [the signers' last answers](../naming-the-cause.md). A partial signature counted as `signed` when it came, and the session's verdict on it never reached that list.

The coordinator now marks a failed session's culprits as it marks those who send a bad signature for the script. It costs nothing. The test is `the_sender_of_a_bad_partial_signature_is_not_shown_as_having_signed`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
