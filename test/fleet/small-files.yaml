# Ten times the peak's file rate, in frames of 8 KB, on 92 machines. real-peak.yaml explains the keys.
# Give lon's voters and replicas 8 cores, and all others 4. With 4, the replicas delay every create (journal/background-rates.md).
# Half of all saves replace a frame, whose version expires 5 s later.
topology:
  sites: [lon, sof, mtl, van, mum, sel]
  bandwidth: 10Gbit/s
  round_trip_ms: # Those of six-sites.yaml. The caller adds these delays to the network.
    lon: {sof: 80, mtl: 90, van: 140, mum: 120, sel: 240}
    sof: {mtl: 120, van: 180, mum: 130, sel: 250}
    mtl: {van: 80, mum: 200, sel: 180}
    van: {mum: 250, sel: 130}
    mum: {sel: 130}
machines: # lon saves 79% of the frames, and sof receives their second copies.
  lon: {voter: 3, replica: 3, volume: 11, client: 22}
  sof: {voter: 3, volume: 9, client: 2}
  mtl: {voter: 3, volume: 7, client: 2}
  van: {voter: 3, volume: 4, client: 2}
  mum: {voter: 3, volume: 4, client: 2}
  sel: {voter: 3, volume: 4, client: 2}
data_directory: /var/lib/shotfs-fleet # Up to 6 GB on a machine.
client_mounts: 4 # The kernel serializes a mount's creates in one directory. Each mount saves 35 to 60 frames a second.
fanout_port: 7420
main_job_only: true
profiled_machines: 1
# ${NAME} is the directory of the phase called NAME.
policy: |
  rules:
    - {match: /**, keep_versions: 5s}
    - {match: "/${placed}/**", place_on: [lon, sof, mtl]}

phases:
  - {name: warm-up, setup: 30s, duration: 5s, audit: 10s, deliver: --rate 20000 --frame-size 8KB --verify-period 10 --timeout 20s}
  - name: half
    setup: 5s
    duration: 30s
    audit: 20s
    deliver: --rate 200000 --frame-size 8KB --read-period 20 --rerender-all --rerender-after 5s --verify-period 50 --timeout 20s
  - name: full
    setup: 5s
    duration: 60s
    audit: 30s
    deliver: &full --rate 400000 --frame-size 8KB --read-period 20 --rerender-all --rerender-after 5s --verify-period 50 --timeout 20s
  - {name: placed, setup: 5s, duration: 60s, audit: 40s, deliver: *full} # Every frame needs a third location.
