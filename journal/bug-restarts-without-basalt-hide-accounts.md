# Restarts during an outage of Basalt hide all accounts

An independent test of the checks of readiness stopped Basalt, and restarted three devices of five in turn. Every node then refused to show accounts, although the guide says that a node which has lost only Basalt shows them.

By reading, a restarted device answers no roll call until it has caught up, and that includes reading Basalt, which may show a payout whose seal it lacks. We have not traced it, or tried a fix.

The bug is open. `nodes_answer_about_larkspur_after_the_devices_have_restarted_in_turn_without_basalt` is expected to fail.
