# Real frames under `place_on` for every site, among small frames without a rule, on 251 machines of 4 cores. real-peak.yaml explains the keys.
topology:
  sites: [lon, sof, mtl, van, mum, sel]
  bandwidth: 10Gbit/s
  round_trip_ms: # Those of six-sites.yaml. The caller adds these delays to the network.
    lon: {sof: 80, mtl: 90, van: 140, mum: 120, sel: 240}
    sof: {mtl: 120, van: 180, mum: 130, sel: 250}
    mtl: {van: 80, mum: 200, sel: 180}
    van: {mum: 250, sel: 130}
    mum: {sel: 130}
machines:
  lon: {voter: 3, volume: 33, client: 25}
  sof: {voter: 3, volume: 25, client: 10}
  mtl: {voter: 3, volume: 25, client: 10}
  van: {voter: 3, volume: 25, client: 10}
  mum: {voter: 3, volume: 25, client: 10}
  sel: {voter: 3, volume: 25, client: 10}
data_directory: /var/lib/shotfs-fleet # Each site stores 1.25 bytes of each real frame's byte: 190 GB in all phases.
client_mounts: 1
fanout_port: 7420
main_job_only: true
profiled_machines: 1
policy: "rules: [{match: /bench-*/**, when: {larger_than: 1MiB}, place_on: [lon, sof, mtl, van, mum, sel]}]"

# `background` has the flags of a second `bench deliver`, which starts 1 s earlier. 45 s give 105 shots.
phases:
  - {name: warm-up, setup: 60s, duration: 5s, audit: 15s, deliver: --rate 3500 --read-period 1 --read-everywhere --verify-period 20}
  - name: delivery
    setup: 10s
    duration: 45s
    audit: 40s
    deliver: &real --rate 7000 --read-period 1 --read-everywhere --rerender-after 0s --verify-period 20
    background: &small --rate 33000 --frame-size 250KB --read-period 1000000 --verify-period 1000 --publish-rate 0 --lookup-rate 0
  - name: killed-holder # Most of lon's chunks are distributed from sof.
    setup: 10s
    duration: 45s
    audit: 40s
    deliver: *real
    background: *small
    faults:
      - {at: 15s, action: kill, target: volume, site: sof, index: 3, for: 60s}
