package policy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

const sharedPolicySource = "\ufeff# heron is under embargo\r\n" + `rules:
  - {match: &heron-logs ["/shows/heron/logs/**", "/shows/kestrel/logs/**"], live: true}
  - {match: /shows/heron/**, confine_to: &heron-sites [lon, van]}
  - {match: *heron-logs, place_on: *heron-sites, live: no}
  - {name: "null", match: "/shows/{heron,kestrel}/**/*.{exr,tx}", when: {larger_than: 1 MB}, keep_versions: 7d}
  - {match: "/shows/*/scratch/**", durability: site}
  - {match: [/shows, "/shows/kestrel2/**"], owner: van}
  - {match: "**/*.abc", priority: high}
`

func parseExcerpt(t *testing.T, recipient Recipient) (source string, rules *Policy) {
	excerpt, err := BuildExcerpt([]byte(sharedPolicySource), recipient)
	require.NoError(t, err)
	rules, err = Parse(excerpt, []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "van"}})
	require.NoError(t, err, "%s", excerpt)
	return string(excerpt), rules
}

func TestSubtreeExcerptEvaluatesLikeThePolicyAndNamesNoOtherTree(t *testing.T) {
	source, whole := parseExcerpt(t, Recipient{Version: core.MaxClusterVersion})
	require.Equal(t, sharedPolicySource, source)
	source, excerpt := parseExcerpt(t, Recipient{Subtree: "/shows/kestrel", Version: core.MaxClusterVersion})
	require.NotRegexp(t, "heron|kestrel2|owner", source)
	for _, suffix := range []string{"", "/logs/a.txt", "/a/b.exr", "/b.tx", "/scratch/c.abc", "/other"} {
		path, attributes := "/shows/kestrel"+suffix, Attributes{Size: 1 << 30}
		require.Equal(t, whole.Evaluate(path, attributes, 0), excerpt.Evaluate(path, attributes, 0), path)
	}
	for _, blank := range []string{"", "# heron\n", "rules:\n", "rules: [] # heron\n"} {
		source, err := BuildExcerpt([]byte(blank), Recipient{Subtree: "/shows/kestrel"})
		require.NoError(t, err)
		require.Regexp(t, "^# An excerpt.*\nrules: \\[\\]\n$", string(source))
	}
}

func TestVersion2ExcerptOmitsLaterKeys(t *testing.T) {
	source, excerpt := parseExcerpt(t, Recipient{Version: core.ClusterVersion2})
	require.NotContains(t, source, "live")
	require.Equal(t, []string{"rule-2", "rule-3"}, excerpt.Evaluate("/shows/heron/logs/a", Attributes{}, 0).Rules)

	require.NoError(t, CheckClusterVersion([]byte(source), core.ClusterVersion2))
	require.NoError(t, CheckClusterVersion([]byte(sharedPolicySource), core.ClusterVersion3))
	coretest.RequireKind(t, core.KindUnsupported, CheckClusterVersion([]byte(sharedPolicySource), core.ClusterVersion2))
}

func TestEveryKeyAfterVersion2HasAVersion(t *testing.T) {
	version2Keys := []string{
		"older_than", "larger_than", "confine_to", "durability", "evict_origin", "exclude_from", "keep_inline",
		"keep_versions", "match", "name", "owner", "place_on", "priority", "when",
	}
	for _, key := range slices.Concat(ruleKeys, conditionKeys) {
		require.NotEqual(t, slices.Contains(version2Keys, key), versionByKey[key] > core.ClusterVersion2, key)
	}
}
