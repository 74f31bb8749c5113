package devcluster

import (
	"cmp"
	_ "embed" // For the built-in topologies.
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// Defaults and limits of a Topology.
const (
	defaultNodeCount         = 3
	maxProcessCountPerRole   = 500 // Per site.
	maxRoundTripMilliseconds = 2000
)

var (
	//go:embed topology/three-sites.yaml
	threeSitesSource []byte
	//go:embed topology/six-sites.yaml
	sixSitesSource []byte
)

// Topology is the shape of a dev cluster. Counts are per site; zero selects the default.
type Topology struct {
	Sites     []string    `yaml:"sites,flow"`
	Bandwidth config.Rate `yaml:"bandwidth,omitempty"` // Per link and direction.
	// RoundTripMilliseconds has each pair of sites, and each site with "bucket", in either order.
	RoundTripMilliseconds map[string]map[string]float64 `yaml:"round_trip_ms"`

	MetaCount        int `yaml:"meta_nodes,omitempty"` // Voters; the default is 3.
	ReadReplicaCount int `yaml:"read_replicas,omitempty"`
	VolumeCount      int `yaml:"volume_nodes,omitempty"` // The default is 3.
	// VolumeCountsBySite and MountCountsBySite replace VolumeCount and Options.MountCount at the sites that they name.
	VolumeCountsBySite map[string]int `yaml:"volume_nodes_at,omitempty"`
	MountCountsBySite  map[string]int `yaml:"mounts_at,omitempty"`
	// IntraSite sends traffic inside a site through the emulator too, so that single
	// nodes can be partitioned. It is off by default because it adds a proxy hop to
	// every local call: turn it on for fault tests (journal/dev-cluster.md).
	IntraSite bool `yaml:"intra_site,omitempty"`
	// LANRoundTrip is the round trip inside a site. It implies IntraSite.
	LANRoundTrip config.Duration `yaml:"lan_round_trip,omitempty"`
}

// NewThreeSiteTopology returns the default topology: lon, van and mum, 80 to 250 ms apart.
func NewThreeSiteTopology() Topology { return mustParseTopology(threeSitesSource) }

// NewSixSiteTopology returns the reference topology of published figures.
func NewSixSiteTopology() Topology { return mustParseTopology(sixSitesSource) }

// NewUniformTopology returns a topology whose links all have the same round trip.
func NewUniformTopology(roundTrip time.Duration, sites ...string) Topology {
	topology := Topology{Sites: sites, Bandwidth: config.DefaultBandwidth, RoundTripMilliseconds: map[string]map[string]float64{}}
	for _, pair := range topology.listPairs() {
		topology.setRoundTrip(pair[0], pair[1], float64(roundTrip)/float64(time.Millisecond))
	}
	return topology
}

// LoadTopology reads a topology file. Errors have core.KindInvalid and name the line.
func LoadTopology(path string) (Topology, error) {
	source, err := config.ReadFile(path, config.MaxFileSize)
	if err != nil {
		return Topology{}, err
	}
	topology, err := parseTopology(source)
	if err != nil {
		return Topology{}, fmt.Errorf("%s: %w", path, err)
	}
	return topology, nil
}

// Normalize checks a topology that a program has built, as LoadTopology checks a file.
func (t *Topology) Normalize() (Topology, error) {
	source, err := config.EncodeYAML(t)
	if err != nil {
		return Topology{}, err
	}
	return parseTopology(source)
}

func mustParseTopology(source []byte) Topology {
	topology, err := parseTopology(source)
	if err != nil {
		panic(err)
	}
	return topology
}

func parseTopology(source []byte) (Topology, error) {
	topology := Topology{Bandwidth: config.DefaultBandwidth}
	document, err := config.DecodeYAML(source, &topology)
	if err != nil {
		return Topology{}, err
	}
	for key, count := range map[string]int{"meta_nodes": topology.MetaCount, "read_replicas": topology.ReadReplicaCount, "volume_nodes": topology.VolumeCount} {
		if count < 0 || count > maxProcessCountPerRole {
			return Topology{}, document.Errorf(config.Path{key}, "%s is %d, expected 0 to %d", key, count, maxProcessCountPerRole)
		}
	}
	if err := topology.normalizeSites(document); err != nil {
		return Topology{}, err
	}
	if err := topology.normalizeRoundTrips(document); err != nil {
		return Topology{}, err
	}
	if topology.VolumeCountsBySite, err = topology.normalizeSiteCounts(document, "volume_nodes_at", topology.VolumeCountsBySite, 1); err != nil {
		return Topology{}, err
	}
	if topology.MountCountsBySite, err = topology.normalizeSiteCounts(document, "mounts_at", topology.MountCountsBySite, 0); err != nil {
		return Topology{}, err
	}
	return topology, nil
}

// normalizeSiteCounts returns the counts of key under lower-case names, or nil if there are none.
func (t *Topology) normalizeSiteCounts(document *config.Document, key string, counts map[string]int, minCount int) (map[string]int, error) {
	var normalized map[string]int
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		site, count := strings.ToLower(name), counts[name]
		if _, isRepeated := normalized[site]; isRepeated || !slices.Contains(t.Sites, site) {
			return nil, document.Errorf(config.Path{key, name}, "%s names %q, expected each of %s at most once", key, name, strings.Join(t.Sites, ", "))
		}
		if count < minCount || count > maxProcessCountPerRole {
			return nil, document.Errorf(config.Path{key, name}, "%s is %d for %s, expected %d to %d", key, count, site, minCount, maxProcessCountPerRole)
		}
		if normalized == nil {
			normalized = map[string]int{}
		}
		normalized[site] = count
	}
	return normalized, nil
}

func (t *Topology) normalizeSites(document *config.Document) error {
	if len(t.Sites) == 0 || len(t.Sites) > int(core.MaxSiteID) {
		return document.Errorf(config.Path{"sites"}, "sites must list 1 to %d names", core.MaxSiteID)
	}
	for index, name := range t.Sites {
		name, err := config.NormalizeSiteName(name)
		if err != nil {
			return document.Errorf(config.Path{"sites", index}, "%v", err)
		}
		if slices.Contains(t.Sites[:index], name) || name == emulatorName || name == monitorName {
			return document.Errorf(config.Path{"sites", index}, "the name %s is already used", name)
		}
		t.Sites[index] = name
	}
	return nil
}

func (t *Topology) normalizeRoundTrips(document *config.Document) error {
	rows := t.RoundTripMilliseconds
	t.RoundTripMilliseconds = map[string]map[string]float64{}
	locations := t.listLocations()
	for _, rowKey := range slices.Sorted(maps.Keys(rows)) {
		for _, columnKey := range slices.Sorted(maps.Keys(rows[rowKey])) {
			path := config.Path{"round_trip_ms", rowKey, columnKey}
			from, to, milliseconds := strings.ToLower(rowKey), strings.ToLower(columnKey), rows[rowKey][columnKey]
			if from == to || !slices.Contains(locations, from) || !slices.Contains(locations, to) {
				return document.Errorf(path, "%q and %q are not two of %s", rowKey, columnKey, strings.Join(locations, ", "))
			}
			if inRange := milliseconds >= 0 && milliseconds <= maxRoundTripMilliseconds; !inRange {
				return document.Errorf(path, "round trip %v is not between 0 and %d ms", milliseconds, maxRoundTripMilliseconds)
			}
			if previous, exists := t.findRoundTrip(from, to); exists && previous != milliseconds {
				return document.Errorf(path, "the round trip between %s and %s is both %v and %v", from, to, previous, milliseconds)
			}
			t.setRoundTrip(from, to, milliseconds)
		}
	}
	for _, pair := range t.listPairs() {
		if _, exists := t.findRoundTrip(pair[0], pair[1]); !exists {
			return document.Errorf(config.Path{"round_trip_ms", pair[0]}, "round_trip_ms has no value for %s and %s", pair[0], pair[1])
		}
	}
	return nil
}

func (t *Topology) listLocations() []string { return append(slices.Clip(t.Sites), config.BucketName) }

func (t *Topology) listPairs() [][]string {
	var pairs [][]string
	locations := t.listLocations()
	for index, from := range locations {
		for _, to := range locations[index+1:] {
			pairs = append(pairs, []string{from, to})
		}
	}
	return pairs
}

func (t *Topology) findRoundTrip(from, to string) (milliseconds float64, exists bool) {
	forward, forwardExists := t.RoundTripMilliseconds[from][to]
	backward, backwardExists := t.RoundTripMilliseconds[to][from]
	return cmp.Or(forward, backward), forwardExists || backwardExists
}

// setRoundTrip stores a pair in alphabetical order, so that equal topologies have equal maps.
func (t *Topology) setRoundTrip(from, to string, milliseconds float64) {
	from, to = min(from, to), max(from, to)
	if t.RoundTripMilliseconds[from] == nil {
		t.RoundTripMilliseconds[from] = map[string]float64{}
	}
	t.RoundTripMilliseconds[from][to] = milliseconds
}

// ListLinks returns the link between each pair of locations.
func (t *Topology) ListLinks() []config.Link {
	var links []config.Link
	for _, pair := range t.listPairs() {
		milliseconds, _ := t.findRoundTrip(pair[0], pair[1])
		links = append(links, config.Link{Between: pair, RoundTrip: config.Duration(milliseconds * float64(time.Millisecond))})
	}
	return links
}
