package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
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

func TestSubtreeExcerptEvaluatesLikeThePolicyAndNamesNoOtherTree(t *testing.T) {
	sites := []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "van"}}
	whole, err := Parse([]byte(sharedPolicySource), sites)
	require.NoError(t, err)
	source, err := BuildExcerpt([]byte(sharedPolicySource), "/shows/kestrel", core.MaxClusterVersion)
	require.NoError(t, err)
	excerpt, err := Parse(source, sites)
	require.NoError(t, err, "%s", source)
	require.NotRegexp(t, "heron|kestrel2|owner", string(source))
	for _, suffix := range []string{"", "/logs/a.txt", "/a/b.exr", "/b.tx", "/scratch/c.abc", "/other"} {
		path, attributes := "/shows/kestrel"+suffix, Attributes{Size: 1 << 30}
		require.Equal(t, whole.Evaluate(path, attributes, 0), excerpt.Evaluate(path, attributes, 0), path)
	}
	for _, blank := range []string{"", "# heron\n", "rules:\n", "rules: [] # heron\n"} {
		source, err := BuildExcerpt([]byte(blank), "/shows/kestrel", core.MaxClusterVersion)
		require.NoError(t, err)
		require.Regexp(t, "^# An excerpt.*\nrules: \\[\\]\n$", string(source))
	}
}
