# Real frames under `place_on` for every site, among small frames without a rule, on 200 machines. real-peak.yaml explains the keys.
# Give volumes and the machines at lon 6 cores, and all others 4: 1,080 in all. A reader gains nothing from more (journal/shot-delivery.md).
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
  lon: {voter: 1, volume: 23, client: 14}
  sof: {voter: 1, volume: 22, client: 11}
  mtl: {voter: 1, volume: 20, client: 11}
  van: {voter: 1, volume: 20, client: 11}
  mum: {voter: 1, volume: 20, client: 11}
  sel: {voter: 1, volume: 20, client: 11}
data_directory: /var/lib/shotfs-fleet # Each site stores 1.25 bytes of each real frame's byte: 190 GB in all phases.
client_mounts: 1
fanout_port: 7420
main_job_only: true
profiled_machines: 1
policy: "rules: [{match: /bench-*/**, when: {larger_than: 1MiB}, place_on: [lon, sof, mtl, van, mum, sel]}]"

# `background` has the flags of a second `bench deliver`, which starts 1 s earlier. 45 s give 105 shots.
phases:
  - {name: warm-up, setup: 20s, duration: 5s, audit: 12s, deliver: --rate 3500 --read-period 1 --read-everywhere --verify-period 20 --timeout 20s}
  - name: delivery
    setup: 5s
    duration: 45s
    audit: 30s
    deliver: &real --rate 7000 --read-period 1 --read-everywhere --rerender-after 0s --verify-period 20 --timeout 20s
    background: &small --rate 33000 --frame-size 250KB --read-period 1000000 --verify-period 1000 --publish-rate 0 --lookup-rate 0 --timeout 20s
  - name: killed-holder # Most of lon's chunks are distributed from sof.
    setup: 5s
    duration: 45s
    audit: 30s
    deliver: *real
    background: *small
    faults:
      - {at: 15s, action: kill, target: volume, site: sof, index: 3, for: 60s}
