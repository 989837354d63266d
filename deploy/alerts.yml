# Example Prometheus rules, for a network at real speed whose operator's ports (7790) are scraped as the job "larkspur".
# Scrape at least two of the federation's hosts: only they hear every signer. docs/runbook.md has a section for each.
# After a change, run `scripts/test alerts`, which tries the rules on the metrics of real nodes.

groups:
  - name: larkspur
    rules:
      - alert: LarkspurAlarm
        expr: larkspur_alarm == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has raised the alarm {{ $labels.name }}" }

      - alert: LarkspurNodeNotReady
        expr: up{job="larkspur"} == 0 or larkspur_ready == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is down, behind, cut off, without its seat, failed by its Basalt server or not yet back from a start; /readyz says which" }

      # If the members cannot vouch after a power cut, nothing is paid until enough operators have acted.
      - alert: LarkspurDeviceNeedsConfirmation
        expr: larkspur_device_needs_confirmation == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} needs its operator; `larkspur device status` says why, and names the command that ends its wait" }

      # The best-connected host's view, so that one host's bad link pages nobody.
      - alert: LarkspurQuorumLost
        expr: max by (layer) (larkspur_weight_live - larkspur_weight_needed) < 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The {{ $labels.layer }} are below their quorum, so nothing is paid" }

      # Only a device that has asked the signers knows, so one host's word is enough. It must itself hear a quorum.
      - alert: LarkspurSignersRefuse
        expr: min by (layer) (larkspur_payout_weight_spare and larkspur_weight_live >= larkspur_weight_needed) < 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Too few of the {{ $labels.layer }} that hold the baton sign; a device's /v1/signers says who and why" }

      # Without blocks nothing is recorded, so no queue grows old. By chance alone, ten minutes without one come once in 500 million blocks.
      - alert: LarkspurBlocksStopped
        expr: max(changes(larkspur_tip_height[5m])) == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Larkspur has had no block for ten minutes, so no request is recorded and no deposit credited" }

      # Some causes show at only one node. So in these two, any node's word is enough, except that of a host with a bad link.
      - alert: LarkspurPaymentsDelayed
        expr: max(larkspur_payments_delayed unless on (instance) larkspur_weight_live < larkspur_weight_needed) == 1 or min(larkspur_payments_delayed) == 1
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "Something holds payments up; delay in a device's /v1/status says what" }

      - alert: LarkspurDepositsStalled
        expr: max(larkspur_deposits_delayed unless on (instance) larkspur_weight_live < larkspur_weight_needed) == 1 or min(larkspur_deposits_delayed) == 1
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "Deposits are not being forwarded or saved; deposit_delay in a device's /v1/status says why" }

      # With 11 of 15, this is one device to spare or none.
      - alert: LarkspurQuorumMarginThin
        expr: 0 <= max by (layer) ((larkspur_weight_live - larkspur_weight_needed) / larkspur_weight_in_office) < 0.1
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "The {{ $labels.layer }} have less than a tenth of their weight to spare" }

      # Fires for each device that no host hears, or that is paused, halted or without Basalt. Five minutes outlast a restart for an upgrade.
      - alert: LarkspurDeviceMissing
        expr: max by (seat, name) (larkspur_device_live) unless on (seat) larkspur_device_live == 1
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "The device in seat {{ $labels.seat }} is missing or cannot sign: {{ $labels.name }}" }

      # In blocks, not minutes: Basalt can go an hour without one through nobody's fault.
      - alert: LarkspurQueueOld
        expr: min(larkspur_queue_age_basalt_blocks) >= 3
        for: 2m
        labels: { severity: page }
        annotations: { summary: "A withdrawal has missed {{ $value }} Basalt blocks; /v1/status says why" }

      # A node that is cut off serves its last election, so the next two alerts leave it out.
      - record: instance:behind_larkspur
        expr: larkspur_tip_height < scalar(max(larkspur_tip_height)) - 12

      # The early warning. Once such an election has closed, the alarm election_void is raised.
      - alert: LarkspurElectionSlow
        expr: max(larkspur_election_rate{election="open"} / larkspur_election_min_rate and larkspur_election_blocks > 360 unless on (instance) instance:behind_larkspur) < 1
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "This election will be void unless its blocks come faster" }

      - alert: LarkspurMajorityCheap
        expr: max(larkspur_hashrate_of_majority unless on (instance) instance:behind_larkspur) < 1 / 3
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "Less than a third of the hashrate stands behind half the committee's weight" }

      - alert: LarkspurDeviceChangeApproved
        expr: max(larkspur_incoming_device) == 1
        labels: { severity: warn }
        annotations: { summary: "Both layers have approved a new device; `larkspur device inspect` shows it" }

      - alert: LarkspurAmendmentApproved
        expr: max(larkspur_incoming_amendment) == 1
        labels: { severity: warn }
        annotations: { summary: "Both layers have approved an amendment; `larkspur amendment inspect` shows it" }

      # Give the scrape targets that are producers the label role="producer".
      - alert: LarkspurProducerAlone
        expr: larkspur_configured_peers{role="producer"} == 0
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "{{ $labels.instance }} has no link to another producer that it knows, so it could be surrounded" }

      - alert: LarkspurSignaturesLost
        expr: larkspur_pool_signatures_arrive == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has a seat, but its signatures do not reach the devices; role.pool in its status says why" }

      - alert: LarkspurPoolNotEligible
        expr: larkspur_pool_eligible == 0 and larkspur_pool_weight > 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.key }} mines, but cannot win a seat, because its signer has not enrolled it" }

      - alert: LarkspurPoolKeyRunsTwice
        expr: larkspur_pool_key_runs_twice == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Another process holds the member's key of {{ $labels.instance }}; stop one of the two" }

      # A node that has lost Basalt serves its last books, so the rules on the vault leave out any node that lags behind the ready ones,
      # or behind the median if none is ready. The greatest height would not do, since that may be a false branch's.
      - record: instance:behind_basalt
        expr: larkspur_basalt_height < scalar(min(larkspur_basalt_height and on (instance) larkspur_ready == 1) or quantile(0.5, larkspur_basalt_height)) - 1

      - alert: LarkspurVaultShort
        expr: larkspur_vault_sats < larkspur_owed_sats unless on (instance) instance:behind_basalt
        labels: { severity: page }
        annotations: { summary: "The vault holds less than Larkspur owes" }

      # It counts withdrawals from the moment that they are recorded, six minutes before they are saved.
      - alert: LarkspurOutflowHigh
        expr: max(larkspur_day_withdrawals_sats / larkspur_vault_sats unless on (instance) instance:behind_basalt) > 0.1
        labels: { severity: page }
        annotations: { summary: "The last day's withdrawals are {{ $value | humanizePercentage }} of the vault" }

      # Sweeping 8,000 coins at 20 sat/vB costs about one bitcoin.
      - alert: LarkspurReserveLow
        expr: min(larkspur_reserve_sats unless on (instance) instance:behind_basalt) < 1e8
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "The fee reserve is down to {{ printf \"%.0f\" $value }} sat" }

      # The early warning. Once payments wait for the limit, the alarm fee_limit is raised.
      - alert: LarkspurFeeLimitNear
        expr: min(larkspur_fee_limit_left_sats / larkspur_fee_limit_sats unless on (instance) instance:behind_basalt) < 0.5
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "Payouts or sweeps have {{ $value | humanizePercentage }} of their daily fee limit left" }

      # A week's warning, at 144 blocks a day. Dust is left out.
      - alert: LarkspurDeadlineNear
        expr: min by (epoch) (larkspur_address_deadline_blocks and larkspur_address_sats > 1e6 unless on (instance) instance:behind_basalt) < 1008
        labels: { severity: warn }
        annotations: { summary: "The address of epoch {{ $labels.epoch }} still holds coins; blocks left to its deadline: {{ $value }}" }
