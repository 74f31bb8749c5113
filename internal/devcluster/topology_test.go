package devcluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseEditedTopology(replacements ...string) (Topology, error) {
	return parseTopology([]byte(strings.NewReplacer(replacements...).Replace(string(threeSitesSource))))
}

func TestTopologyAcceptsEquivalentSpellings(t *testing.T) {
	for name, replacements := range map[string][]string{
		"byte order mark and CRLF": {"# The", "\ufeff# The", "\n", "\r\n"},
		"upper-case names":         {"[lon", "[LON", "van:", "Van:", "bucket:", "BUCKET:"},
		"other unit":               {"1Gbit/s", "125 MB/s"},
		"both orders of a pair":    {"mum: {", "mum: {lon: 80, "},
	} {
		actual, err := parseEditedTopology(replacements...)
		require.NoError(t, err, name)
		require.Equal(t, NewThreeSiteTopology(), actual, name)
	}
	sixSites := NewSixSiteTopology()
	require.Len(t, sixSites.ListLinks(), 21)
}

func TestTopologyErrorsNameLineAndCause(t *testing.T) {
	for expected, replacements := range map[string][]string{
		`line 2: the name lon is already used`:                       {"mum]", "LON]"},
		`line 3: invalid rate "fast"`:                                {"1Gbit/s", "fast"},
		`line 5: "lon" and "sof" are not two of`:                     {"van: 160", "sof: 160"},
		`line 5: round trip -1 is not between`:                       {"160", "-1"},
		`line 6: round_trip_ms has no value for van and mum`:         {"mum: 250, ", ""},
		`line 7: the round trip between mum and lon is both 80 and `: {"mum: {", "mum: {lon: 81, "},
		`line 3: meta_nodes is -1`:                                   {"bandwidth:", "meta_nodes: -1\nbandwidth:"},
		`line 3: mounts_at names "sof"`:                              {"bandwidth:", "mounts_at: {sof: 1}\nbandwidth:"},
		`line 3: volume_nodes_at is 0 for van`:                       {"bandwidth:", "volume_nodes_at: {VAN: 0}\nbandwidth:"},
	} {
		_, err := parseEditedTopology(replacements...)
		require.ErrorContains(t, err, expected)
	}
}

func TestSitesMayDifferInVolumesAndMounts(t *testing.T) {
	topology, err := parseEditedTopology("bandwidth:", "volume_nodes: 4\nvolume_nodes_at: {LON: 7}\nmounts_at: {lon: 5, mum: 0}\nbandwidth:")
	require.NoError(t, err)
	options := Options{Directory: t.TempDir(), Topology: topology, MountCount: 2}
	_, err = openOrCreate(options)
	require.NoError(t, err)
	cluster, err := openOrCreate(options)
	require.NoError(t, err)
	counts := map[string]int{}
	for _, process := range cluster.ListProcesses() {
		counts[process.Site+" "+string(process.Role)]++
	}
	require.Subset(t, counts, map[string]int{"lon volume": 7, "van volume": 4, "mum volume": 4, "lon mount": 5, "van mount": 2})
	require.NotContains(t, counts, "mum mount")
}
