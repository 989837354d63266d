# The lab took a failed question for an empty answer

A review found this by reading. At the end of a run the lab asks a node who has taken office since the final block, so that the checker can place [a handover of that moment](../checks/final-checks.md#a-handover-as-the-lab-stopped).
It read any failure as an empty list, and said nothing. The checker would then have failed a sound run.

The lab asks just after it has paused Basalt, and in some scenarios the node's roll call cannot succeed at all. It now asks again with `even_if_behind`, which needs no roll call, and retries that.
If that fails too, the run's history gets a warning. The checker is unchanged, and still derives each set from its election.

No test shows this. It would need a handover within the lab's last moments and a refusal at the same time, and we have never seen the two together.
