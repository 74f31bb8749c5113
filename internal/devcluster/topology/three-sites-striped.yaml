# three-sites-10g.yaml with enough volumes for 8+2 stripes and a spare. Bandwidth is per link and direction.
sites: [lon, van, mum]
volume_nodes: 11
bandwidth: 10Gbit/s
round_trip_ms:
  lon: {van: 160, mum: 80, bucket: 90}
  van: {mum: 250, bucket: 80}
  mum: {bucket: 200}
