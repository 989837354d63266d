# `promtool test rules deploy/alerts.test.yml`: each alert fires when it should, and none on a healthy network.

rule_files: [alerts.yml]

tests:
  - name: one host with a bad link, a restart, a slow start to an election, and dust past its deadline, alert nobody
    interval: 1m
    input_series:
      - { series: 'up{job="larkspur",instance="a"}', values: 1x20 }
      - { series: 'larkspur_ready{instance="a"}', values: 1x20 }
      - { series: 'larkspur_weight_live{instance="a",layer="devices"}', values: 13x20 }
      - { series: 'larkspur_weight_live{instance="b",layer="devices"}', values: 9x20 }
      - { series: 'larkspur_weight_needed{instance="a",layer="devices"}', values: 11x20 }
      - { series: 'larkspur_weight_needed{instance="b",layer="devices"}', values: 11x20 }
      - { series: 'larkspur_weight_in_office{instance="a",layer="devices"}', values: 15x20 }
      - { series: 'larkspur_weight_in_office{instance="b",layer="devices"}', values: 15x20 }
      - { series: 'larkspur_device_live{instance="a",seat="3",name="Acme"}', values: 1x20 }
      - { series: 'larkspur_device_live{instance="b",seat="3",name="Acme Ltd"}', values: 0x20 }
      - { series: 'larkspur_device_live{instance="a",seat="4",name="Restarting"}', values: 1x4 0x3 1x11 }
      - { series: 'larkspur_payout_weight_spare{instance="a",layer="devices"}', values: 2x20 }
      - { series: 'larkspur_payout_weight_spare{instance="b",layer="devices"}', values: -2x20 }
      - { series: 'larkspur_deposits_delayed{instance="a"}', values: 0x20 }
      - { series: 'larkspur_deposits_delayed{instance="b"}', values: 1x20 }
      - { series: 'larkspur_payments_delayed{instance="a"}', values: 0x20 }
      - { series: 'larkspur_payments_delayed{instance="b"}', values: 1x20 }
      - { series: 'larkspur_tip_height{instance="a"}', values: 100+2x20 }
      - { series: 'larkspur_tip_height{instance="b"}', values: 100x20 }
      - { series: 'larkspur_fee_limit_sats{instance="a"}', values: 250000000x20 }
      - { series: 'larkspur_fee_limit_left_sats{instance="a"}', values: 150000000x20 }
      - { series: 'larkspur_queue_age_basalt_blocks{instance="a"}', values: 2x20 }
      - { series: 'larkspur_vault_sats{instance="a"}', values: 1100000000x20 }
      - { series: 'larkspur_day_withdrawals_sats{instance="a"}', values: 110000000x20 }
      - { series: 'larkspur_owed_sats{instance="a"}', values: 1000000000x20 }
      - { series: 'larkspur_reserve_sats{instance="a"}', values: 100000000x20 }
      - { series: 'larkspur_address_sats{instance="a",epoch="1"}', values: 900x20 }
      - { series: 'larkspur_address_deadline_blocks{instance="a",epoch="1"}', values: -5x20 }
      - { series: 'larkspur_address_sats{instance="a",epoch="30"}', values: 1099999100x20 }
      - { series: 'larkspur_address_deadline_blocks{instance="a",epoch="30"}', values: 4000x20 }
      - { series: 'larkspur_election_rate{instance="a",election="open"}', values: 1900x20 }
      - { series: 'larkspur_election_min_rate{instance="a",election="open"}', values: 2095x20 }
      - { series: 'larkspur_election_blocks{instance="a",election="open"}', values: 100x20 }
      - { series: 'larkspur_hashrate_of_majority{instance="a"}', values: 0.48x20 }
      - { series: 'larkspur_configured_peers{instance="c",role="producer"}', values: 1x20 }
      - { series: 'larkspur_pool_signatures_arrive{instance="c"}', values: 1x4 0x3 1x11 }
      - { series: 'larkspur_pool_eligible{instance="c",key="small"}', values: 0x20 }
      - { series: 'larkspur_pool_weight{instance="c",key="small"}', values: 0x20 }
      - { series: 'larkspur_configured_peers{instance="a"}', values: 0x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 15m, exp_samples: [] }
    alert_rule_test:
      - { alertname: LarkspurDeviceMissing, eval_time: 8m, exp_alerts: [] }

  - name: everything is wrong at once
    interval: 1m
    input_series:
      - { series: 'up{job="larkspur",instance="b"}', values: 0x20 }
      - { series: 'larkspur_ready{instance="c"}', values: 0x20 }
      - { series: 'larkspur_alarm{instance="c",name="credit_undone"}', values: 1x20 }
      - { series: 'larkspur_weight_live{instance="a",layer="devices"}', values: 12x20 }
      - { series: 'larkspur_weight_needed{instance="a",layer="devices"}', values: 11x20 }
      - { series: 'larkspur_weight_in_office{instance="a",layer="devices"}', values: 15x20 }
      - { series: 'larkspur_weight_live{instance="a",layer="members"}', values: 50x20 }
      - { series: 'larkspur_weight_needed{instance="a",layer="members"}', values: 51x20 }
      - { series: 'larkspur_weight_in_office{instance="a",layer="members"}', values: 100x20 }
      - { series: 'larkspur_payout_weight_spare{instance="a",layer="devices"}', values: -1x20 }
      - { series: 'larkspur_deposits_delayed{instance="a"}', values: 1x20 }
      - { series: 'larkspur_device_live{instance="a",seat="2",name="Present"}', values: 1x20 }
      - { series: 'larkspur_device_live{instance="a",seat="3",name="Acme"}', values: 0x20 }
      - { series: 'larkspur_device_live{instance="d",seat="3",name="Acme"}', values: 0x20 }
      - { series: 'larkspur_device_live{instance="a",seat="4",name="Globex"}', values: 0x20 }
      - { series: 'larkspur_fee_limit_sats{instance="a"}', values: 250000000x20 }
      - { series: 'larkspur_fee_limit_left_sats{instance="a"}', values: 100000000x20 }
      - { series: 'larkspur_queue_age_basalt_blocks{instance="a"}', values: 3x20 }
      - { series: 'larkspur_vault_sats{instance="a"}', values: 999999999x20 }
      - { series: 'larkspur_day_withdrawals_sats{instance="a"}', values: 100000000x20 }
      - { series: 'larkspur_owed_sats{instance="a"}', values: 1000000000x20 }
      - { series: 'larkspur_reserve_sats{instance="a"}', values: 25000000x20 }
      - { series: 'larkspur_address_sats{instance="a",epoch="1"}', values: 5000000x20 }
      - { series: 'larkspur_address_deadline_blocks{instance="a",epoch="1"}', values: 1007x20 }
      - { series: 'larkspur_election_rate{instance="a",election="open"}', values: 1900x20 }
      - { series: 'larkspur_election_min_rate{instance="a",election="open"}', values: 2095x20 }
      - { series: 'larkspur_election_blocks{instance="a",election="open"}', values: 500x20 }
      - { series: 'larkspur_hashrate_of_majority{instance="a"}', values: 0.3x20 }
      - { series: 'larkspur_incoming_amendment{instance="a"}', values: 1x20 }
      - { series: 'larkspur_incoming_device{instance="a"}', values: 1x20 }
      - { series: 'larkspur_configured_peers{instance="c",role="producer"}', values: 0x20 }
      - { series: 'larkspur_pool_signatures_arrive{instance="c"}', values: 0x20 }
      - { series: 'larkspur_pool_key_runs_twice{instance="c"}', values: 1x20 }
      - { series: 'larkspur_pool_eligible{instance="c",key="silent"}', values: 0x20 }
      - { series: 'larkspur_pool_weight{instance="c",key="silent"}', values: 7x20 }
      - { series: 'larkspur_configured_peers{instance="a"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname, layer) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LarkspurAlarm"}', value: 1 }
          - { labels: '{alertname="LarkspurNodeNotReady"}', value: 2 }
          - { labels: '{alertname="LarkspurQuorumLost",layer="members"}', value: 1 }
          - { labels: '{alertname="LarkspurQuorumMarginThin",layer="devices"}', value: 1 }
          - { labels: '{alertname="LarkspurSignersRefuse",layer="devices"}', value: 1 }
          - { labels: '{alertname="LarkspurDepositsStalled"}', value: 1 }
          - { labels: '{alertname="LarkspurDeviceMissing"}', value: 2 }
          - { labels: '{alertname="LarkspurFeeLimitNear"}', value: 1 }
          - { labels: '{alertname="LarkspurQueueOld"}', value: 1 }
          - { labels: '{alertname="LarkspurElectionSlow"}', value: 1 }
          - { labels: '{alertname="LarkspurMajorityCheap"}', value: 1 }
          - { labels: '{alertname="LarkspurDeviceChangeApproved"}', value: 1 }
          - { labels: '{alertname="LarkspurAmendmentApproved"}', value: 1 }
          - { labels: '{alertname="LarkspurProducerAlone"}', value: 1 }
          - { labels: '{alertname="LarkspurSignaturesLost"}', value: 1 }
          - { labels: '{alertname="LarkspurPoolNotEligible"}', value: 1 }
          - { labels: '{alertname="LarkspurPoolKeyRunsTwice"}', value: 1 }
          - { labels: '{alertname="LarkspurVaultShort"}', value: 1 }
          - { labels: '{alertname="LarkspurOutflowHigh"}', value: 1 }
          - { labels: '{alertname="LarkspurReserveLow"}', value: 1 }
          - { labels: '{alertname="LarkspurDeadlineNear"}', value: 1 }
    alert_rule_test:
      - alertname: LarkspurDeviceMissing
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warn, seat: "3", name: Acme }
            exp_annotations: { summary: "The device in seat 3 is missing or cannot sign: Acme" }
          - exp_labels: { severity: warn, seat: "4", name: Globex }
            exp_annotations: { summary: "The device in seat 4 is missing or cannot sign: Globex" }
      - alertname: LarkspurFeeLimitNear
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: Payouts or sweeps have 40% of their daily fee limit left }
      - alertname: LarkspurReserveLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: The fee reserve is down to 25000000 sat }

  - name: a delay that only one healthy node sees is not averaged away
    interval: 1m
    input_series:
      - { series: 'larkspur_deposits_delayed{instance="a"}', values: 1x20 }
      - { series: 'larkspur_deposits_delayed{instance="b"}', values: 0x20 }
      - { series: 'larkspur_payments_delayed{instance="a"}', values: 1x20 }
      - { series: 'larkspur_payments_delayed{instance="b"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LarkspurDepositsStalled"}', value: 1 }
          - { labels: '{alertname="LarkspurPaymentsDelayed"}', value: 1 }

  - name: a cold device that hears too few warm ones names the command
    interval: 1m
    input_series:
      - { series: 'larkspur_device_needs_confirmation{instance="a"}', values: 1x5 }
      - { series: 'larkspur_device_needs_confirmation{instance="b"}', values: 0x5 }
    alert_rule_test:
      - alertname: LarkspurDeviceNeedsConfirmation
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: page, instance: a }
            exp_annotations: { summary: "a needs its operator; `larkspur device status` says why, and names the command that ends its wait" }

  - name: the old books of a node that has lost Basalt raise nothing
    interval: 1m
    input_series:
      - { series: 'larkspur_basalt_height{instance="a"}', values: 100x20 }
      - { series: 'larkspur_basalt_height{instance="b"}', values: 110x20 }
      - { series: 'larkspur_reserve_sats{instance="a"}', values: 50000000x20 }
      - { series: 'larkspur_reserve_sats{instance="b"}', values: 550000000x20 }
      - { series: 'larkspur_vault_sats{instance="a"}', values: 200x20 }
      - { series: 'larkspur_vault_sats{instance="b"}', values: 475x20 }
      - { series: 'larkspur_day_withdrawals_sats{instance="a"}', values: 30x20 }
      - { series: 'larkspur_day_withdrawals_sats{instance="b"}', values: 30x20 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 15m
        exp_samples: []

  - name: the old election of a node that is cut off silences nothing
    interval: 1m
    input_series:
      - { series: 'larkspur_tip_height{instance="a"}', values: 3400+2x20 }
      - { series: 'larkspur_tip_height{instance="b"}', values: 2800x20 }
      - { series: 'larkspur_election_rate{instance="a",election="open"}', values: 1900x20 }
      - { series: 'larkspur_election_rate{instance="b",election="open"}', values: 2700x20 }
      - { series: 'larkspur_election_min_rate{instance="a",election="open"}', values: 2095x20 }
      - { series: 'larkspur_election_min_rate{instance="b",election="open"}', values: 2095x20 }
      - { series: 'larkspur_election_blocks{instance="a",election="open"}', values: 520+2x20 }
      - { series: 'larkspur_election_blocks{instance="b",election="open"}', values: 2800x20 }
      - { series: 'larkspur_hashrate_of_majority{instance="a"}', values: 0.3x20 }
      - { series: 'larkspur_hashrate_of_majority{instance="b"}', values: 0.48x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LarkspurElectionSlow"}', value: 1 }
          - { labels: '{alertname="LarkspurMajorityCheap"}', value: 1 }

  - name: a node on a longer false branch does not hide the books of one that is ready
    interval: 1m
    input_series:
      - { series: 'larkspur_ready{instance="a"}', values: 1x20 }
      - { series: 'larkspur_basalt_height{instance="a"}', values: 100x20 }
      - { series: 'larkspur_basalt_height{instance="b"}', values: 140x20 }
      - { series: 'larkspur_vault_sats{instance="a"}', values: 200x20 }
      - { series: 'larkspur_owed_sats{instance="a"}', values: 201x20 }
      - { series: 'larkspur_day_withdrawals_sats{instance="a"}', values: 30x20 }
      - { series: 'larkspur_reserve_sats{instance="a"}', values: 0x20 }
      - { series: 'larkspur_fee_limit_sats{instance="a"}', values: 250x20 }
      - { series: 'larkspur_fee_limit_left_sats{instance="a"}', values: 100x20 }
      - { series: 'larkspur_address_sats{instance="a",epoch="1"}', values: 5000000x20 }
      - { series: 'larkspur_address_deadline_blocks{instance="a",epoch="1"}', values: 1007x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LarkspurVaultShort"}', value: 1 }
          - { labels: '{alertname="LarkspurOutflowHigh"}', value: 1 }
          - { labels: '{alertname="LarkspurReserveLow"}', value: 1 }
          - { labels: '{alertname="LarkspurFeeLimitNear"}', value: 1 }
          - { labels: '{alertname="LarkspurDeadlineNear"}', value: 1 }

  - name: while no node is ready, one on a longer false branch does not hide the books of two others
    interval: 1m
    input_series:
      - { series: 'larkspur_basalt_height{instance="a"}', values: 100x20 }
      - { series: 'larkspur_basalt_height{instance="b"}', values: 140x20 }
      - { series: 'larkspur_basalt_height{instance="c"}', values: 100x20 }
      - { series: 'larkspur_vault_sats{instance="a"}', values: 200x20 }
      - { series: 'larkspur_owed_sats{instance="a"}', values: 201x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LarkspurVaultShort"}', value: 1 }
