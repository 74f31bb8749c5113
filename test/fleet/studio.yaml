# The studio's clients and faults, with small frames. Without a `topology`, the sites are those of six-sites.yaml.
data_directory: /var/lib/shotfs-fleet # On each machine. It must start empty.
clock_uncertainty: 20ms
client_mounts: 1 # Per client machine.
viewer_mounts: 12 # Per viewer machine.
recorders: 16 # Client machines per site that also record a history.
recorder_load: 0.1
scene_interval: 1s # Between saves, anywhere, of a file that every viewer has cached.

# Clients connect during `setup`, and the next phase begins `audit` after the load, even if an audit is still running.
# `deliver`, `clients` and `clients_at` are further flags of those benchmarks.
phases:
  - {name: healthy, setup: 60s, duration: 60s, audit: 10s, deliver: --mix studio}
  - name: paused-mounts # With four viewer machines, 36 mounts of a site's 3,400 clients at any time.
    setup: 25s
    duration: 40s
    audit: 10s
    deliver: --mix studio
    faults:
      - {action: pause, target: viewer, for: 3s, every: 4s}
  - {name: lookups, setup: 25s, duration: 20s, audit: 10s, deliver: --mix studio, clients_at: {lon: --lookup-rate 60}}
  - name: faults
    setup: 25s
    duration: 120s
    deliver: --mix studio
    faults:
      - {at: 2s, stagger: 4s, action: kill, target: leader, for: 5s}
      - {at: 4s, stagger: 4s, action: kill, target: faulty, index: 0, for: 3s}
      - {at: 14s, stagger: 4s, action: pause, target: volume, index: 0, for: 8s}
      - {at: 28s, stagger: 4s, action: pause, target: leader, for: 6s}
      - {at: 30s, stagger: 4s, action: pause, target: faulty, index: 0, for: 6s}
      - {at: 42s, stagger: 4s, action: kill, target: volume, index: 1, for: 5s}
      - {at: 54s, stagger: 2s, action: pause, target: voter, index: 1, for: 5s}
      - {at: 64s, stagger: 2s, action: erase, target: voter, index: 2, for: 2s}
      - {at: 66s, stagger: 2s, action: slow, target: faulty, index: 0, for: 10s}
      - {at: 72s, stagger: 2s, action: slow, target: volume, index: 2, for: 8s}
      - {at: 78s, stagger: 2s, action: slow, target: voter, index: 0, for: 8s}
      # Seconds 100 to 120 are left for the caller to destroy machines.
