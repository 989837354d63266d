# `promtool test rules deploy/alerts.test.yml`: each alert fires when it should, and none on a healthy network.

rule_files: [alerts.yml]

tests:
  - name: one host with a bad link, a slow start to an election, and dust past its deadline, alert nobody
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
      - { series: 'larkspur_queue_age_basalt_blocks{instance="a"}', values: 2x20 }
      - { series: 'larkspur_vault_sats{instance="a"}', values: 1100000000x20 }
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
      - { series: 'larkspur_configured_peers{instance="a"}', values: 0x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 15m, exp_samples: [] }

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
      - { series: 'larkspur_queue_age_basalt_blocks{instance="a"}', values: 3x20 }
      - { series: 'larkspur_vault_sats{instance="a"}', values: 999999999x20 }
      - { series: 'larkspur_owed_sats{instance="a"}', values: 1000000000x20 }
      - { series: 'larkspur_reserve_sats{instance="a"}', values: 25000000x20 }
      - { series: 'larkspur_address_sats{instance="a",epoch="1"}', values: 5000000x20 }
      - { series: 'larkspur_address_deadline_blocks{instance="a",epoch="1"}', values: 1007x20 }
      - { series: 'larkspur_election_rate{instance="a",election="open"}', values: 1900x20 }
      - { series: 'larkspur_election_min_rate{instance="a",election="open"}', values: 2095x20 }
      - { series: 'larkspur_election_blocks{instance="a",election="open"}', values: 500x20 }
      - { series: 'larkspur_hashrate_of_majority{instance="a"}', values: 0.3x20 }
      - { series: 'larkspur_configured_peers{instance="c",role="producer"}', values: 0x20 }
      - { series: 'larkspur_configured_peers{instance="a"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname, layer) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LarkspurAlarm"}', value: 1 }
          - { labels: '{alertname="LarkspurNodeNotReady"}', value: 2 }
          - { labels: '{alertname="LarkspurQuorumLost",layer="members"}', value: 1 }
          - { labels: '{alertname="LarkspurQuorumMarginThin",layer="devices"}', value: 1 }
          - { labels: '{alertname="LarkspurQueueOld"}', value: 1 }
          - { labels: '{alertname="LarkspurElectionSlow"}', value: 1 }
          - { labels: '{alertname="LarkspurMajorityCheap"}', value: 1 }
          - { labels: '{alertname="LarkspurProducerAlone"}', value: 1 }
          - { labels: '{alertname="LarkspurVaultShort"}', value: 1 }
          - { labels: '{alertname="LarkspurReserveLow"}', value: 1 }
          - { labels: '{alertname="LarkspurDeadlineNear"}', value: 1 }
    alert_rule_test:
      - alertname: LarkspurReserveLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: The fee reserve is down to 25000000 sat }
