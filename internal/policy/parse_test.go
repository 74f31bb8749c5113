package policy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestSavedVariantsGiveTheCleanResult(t *testing.T) {
	clean := readShowPolicy(t)
	for name, source := range map[string]string{
		"BOM":              "\ufeff" + clean,
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"comments":         strings.ReplaceAll(clean, "\n", "  # comment\n\n"),
		"document markers": "---\n" + clean + "...\n",
		"letter case":      strings.NewReplacer("van", "VAN", "bucket", "Bucket", "high", "High", "true", "Yes").Replace(clean),
		"units":            strings.NewReplacer("1MiB", "1024 kib", "30d", "30 Days", "7d", "1w").Replace(clean),
	} {
		require.Empty(t, Diff(mustParse(t, clean), mustParse(t, source)).Rules(), name)
	}
}

func TestAliasesAreExpanded(t *testing.T) {
	policy := mustParse(t, formatRules("match: /a/**, place_on: &west [van, mtl]", "match: /b/**, place_on: *west"))
	require.Equal(t, core.NewLocationSet(van, mtl), policy.Evaluate("/b/file", Attributes{}, now).PlaceOn)
}

func TestEmptyPolicyHasNoRules(t *testing.T) {
	for _, source := range []string{"", "# comment\n", "---\n", "rules:\n", "rules: []"} {
		require.Empty(t, mustParse(t, source).Rules(), "%q", source)
	}
}

func TestInvalidPolicyNamesLineAndCause(t *testing.T) {
	for source, expected := range map[string]string{
		"# comment":                     "line 1: expected the key rules",
		"rule: []":                      `line 1: unknown key "rule"`,
		"rules:\n  name: a":             "line 2: rules: expected a list",
		"rules:\n\t- name: a":           "line 2: a tab in the indentation",
		strings.Repeat("#", 1<<20+1):    "the limit is 1048576",
		formatRules("place_on: lon"):    `line 2: rule "rule-1" has no match key`,
		formatRules("match: /a"):        "has no effect",
		formatRules("place-on: lon"):    `line 2: unknown key "place-on"`,
		formatRules("place_on: nyc"):    `line 2: place_on: unknown site "nyc", expected one of bucket, lon, mtl, mum, van`,
		formatRules("confine_to: "):     "line 2: confine_to has no value",
		formatRules("confine_to: []"):   "line 2: confine_to is an empty list",
		formatRules("owner: bucket"):    `"bucket" is not a site`,
		formatRules("owner: [lon]"):     "owner: expected a single value",
		formatRules("priority: 1"):      `unknown value "1", expected one of high, low, normal`,
		formatRules("keep_versions: 7"): `line 2: keep_versions: invalid duration "7"`,
		formatRules("match: '*.exr'"):   `must start with "/"`,
		formatRules("match: /shows/"):   `end it with "/**"`,
		formatRules("match: '/[a'"):     "unbalanced",
		formatRules("match: /a/../b"):   "matches no name",
		formatRules(`name: "\e[0m"`):    "no control character",
		formatRules("name: a, name: b"): `key "name" is already set`,

		formatRules("match: '/" + strings.Repeat("{a,b}", 60) + "'"):               "more than 20000 patterns",
		formatRules("match: " + strings.Repeat("/a", 33)):                          "the limit is 32",
		formatRules("match: /a/*.exr, confine_to: [lon, mtl]"):                     `end with "/**"`,
		formatRules("match: /a/**, confine_to: lon"):                               "allows fewer than 2 locations",
		formatRules("match: /a/**, exclude_from: [lon, mtl, van, mum]"):            "allows fewer than 2 locations",
		formatRules("match: /a/**, confine_to: [lon, mtl], place_on: van"):         "forbids",
		formatRules("match: /a/**, confine_to: [lon, mtl], exclude_from: van"):     "use one",
		formatRules("match: /a/**, exclude_from: van, when: {larger_than: 10 GB}"): "cannot combine when",

		formatRules("name: a, match: /a, owner: lon", "name: a, match: /b, owner: lon"): `line 3: rule "a" has the same name as the rule at line 2`,

		formatRules("match: /a/**, confine_to: [lon, mtl, van]", "match: /*/b/**, exclude_from: lon", "match: /**/c/**, exclude_from: van"): `line 4: rule "rule-3" overlaps rule "rule-1" (line 2) and rule "rule-2" (line 3)`,
	} {
		_, err := ParseCandidate([]byte(source), testSites, true)
		require.ErrorContains(t, err, expected)
		require.Equal(t, core.KindInvalid, core.GetKind(err))
	}
}

func TestDisjointResidencyRulesDoNotConflict(t *testing.T) {
	policy := mustParse(t, formatRules("match: /shows/eu_*/**, confine_to: [lon, mtl]", "match: /shows/ap_*/**, confine_to: [van, mum]"))
	require.Equal(t, core.NewLocationSet(van, mum), policy.GetAllowed("/shows/ap_1"))
}

func TestRetiredSiteIsIgnoredInStoredPolicyAndRefusedInNewOne(t *testing.T) {
	sites := []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "mtl", Retired: true}}
	policy, err := Parse([]byte(formatRules("match: /**, place_on: [lon, mtl, bucket], owner: mtl")), sites)
	require.NoError(t, err)
	objective := policy.Evaluate("/file", Attributes{}, now)
	require.Equal(t, core.NewLocationSet(lon, core.LocationBucket), objective.PlaceOn)
	require.Zero(t, objective.Owner)
	require.ErrorContains(t, policy.CheckLocations(testLocations.Without(mtl)), "line 2: rule \"rule-1\" names a retired site")
	require.ErrorContains(t, policy.CheckLocations(testLocations.Without(core.LocationBucket)), "the cluster has none")
}

func FuzzParse(f *testing.F) {
	f.Add(readShowPolicy(f), "/shows/heron/a.exr")
	f.Add(formatRules(`match: '/{a,[}]/{b,\c}}*/**', exclude_from: lon`), "/}/c/d")
	f.Fuzz(func(t *testing.T, source, path string) {
		policy, err := Parse([]byte(source), testSites)
		if err != nil {
			require.Equal(t, core.KindInvalid, core.GetKind(err))
		} else if policy.CheckLocations(testLocations) == nil {
			require.GreaterOrEqual(t, (policy.Evaluate(path, Attributes{}, now).Allowed & testLocations).Len(), core.FailureDomainCount)
		}
	})
}

func TestNewPolicyHasALimitOnExpandedBytes(t *testing.T) {
	rules := mustParse(t, "rules: [{place_on: van, match: '/"+strings.Repeat("a", 3000)+strings.Repeat("{a,b}", 11)+"'}]")
	require.ErrorContains(t, rules.CheckExpandedSize(), "after alias and brace expansion")
}
