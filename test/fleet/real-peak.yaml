# The main job with frames of real size, on 251 machines of 4 cores.
topology:
  sites: [lon, sof, mtl, van, mum, sel]
  bandwidth: 20Gbit/s
  round_trip_ms: # Those of six-sites.yaml. The caller adds these delays to the network.
    lon: {sof: 80, mtl: 90, van: 140, mum: 120, sel: 240}
    sof: {mtl: 120, van: 180, mum: 130, sel: 250}
    mtl: {van: 80, mum: 200, sel: 180}
    van: {mum: 250, sel: 130}
    mum: {sel: 130}
machines: # `fleet prepare` assigns its hosts in this order.
  lon: {voter: 3, volume: 68, client: 50}
  sof: {voter: 3, volume: 17, client: 6}
  mtl: {voter: 3, volume: 17, client: 6}
  van: {voter: 3, volume: 17, client: 6}
  mum: {voter: 3, volume: 17, client: 6}
  sel: {voter: 3, volume: 17, client: 6}
data_directory: /var/lib/shotfs-fleet # On each machine. Volumes store 2.5 bytes per saved byte, and cache what their site reads: 24 GB is barely enough.
client_mounts: 1
fanout_port: 7420 # Of a machine's first mount; further ones count up. The default is any free port. The others are 7410 to 7412.
main_job_only: true # No bench clients, scenes or histories; see studio.yaml for those.
profiled_machines: 1 # Of each site and role, which store a CPU profile and their goroutines from the middle of each load.
# policy: "rules: [{match: /bench-*/**, place_on: [lon, sof, mtl, van, mum, sel]}]"

# `tcp` measures plain TCP between the volume machines for that long inside the sites, and then across them.
# With its ramps and a pause, that takes the last 4 x `tcp` of the setup. A phase without a duration has no load.
# The next phase begins `audit` after the load, so allow for the final verification of every frame.
phases:
  - {name: warm-up, setup: 60s, duration: 5s, audit: 15s, deliver: --rate 4000}
  - {name: peak, setup: 25s, tcp: 5s, duration: 60s, audit: 190s, deliver: --rate 40000}
  - name: faults
    setup: 5s
    duration: 30s
    audit: 100s
    deliver: --rate 40000
    faults:
      - {at: 6s, action: kill, target: leader, site: lon, for: 5s}
      - {at: 10s, action: kill, target: volume, index: 16, for: 30s}
      - {at: 13s, action: kill, target: volume, site: lon, index: 40, for: 30s}
      # - {action: slow, target: volume, share: 0.15, for: 20s}
