package policy

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	lon core.Location = iota + 1
	mtl
	van
	mum

	day = 24 * time.Hour
	now = int64(1000 * day)
)

var (
	testSites     = []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "mtl"}, {Id: 3, Name: "van"}, {Id: 4, Name: "mum"}}
	testLocations = core.NewLocationSet(lon, mtl, van, mum, core.LocationBucket)
)

func mustParse(t require.TestingT, source string) *Policy {
	policy, err := Parse([]byte(source), testSites)
	require.NoError(t, err)
	require.NoError(t, policy.CheckLocations(testLocations))
	return policy
}

// formatRules returns a policy whose rule number N is on line N+1.
func formatRules(rules ...string) string {
	return "rules:\n- {" + strings.Join(rules, "}\n- {") + "}\n"
}

func readShowPolicy(t testing.TB) string {
	source, err := os.ReadFile("testdata/show.yaml")
	require.NoError(t, err)
	return string(source)
}

func TestEvaluateShowPolicy(t *testing.T) {
	policy := mustParse(t, readShowPolicy(t))
	recent, old := Attributes{Size: 2 << 20, ModifyTime: now}, Attributes{Size: 2 << 20, ModifyTime: now - int64(30*day)}
	for _, testCase := range []struct {
		path       string
		attributes Attributes
		change     func(*Objective)
	}{
		{"/home/notes.txt", recent, func(*Objective) {}},
		{"/shows/kestrel/assets/\xff\xfe/木 目.tx", recent, func(o *Objective) {
			o.PlaceOn, o.Priority, o.Rules = core.NewLocationSet(van, mum), PriorityHigh, []string{"kestrel-textures"}
		}},
		{"/shows/kestrel/shots/010/lighting", Attributes{IsDirectory: true}, func(o *Objective) {
			o.Owner, o.KeepVersions, o.Rules = core.SiteID(van), 7*day, []string{"kestrel-lighting"}
		}},
		{"/shows/kestrel/shots/010/lighting", recent, func(*Objective) {}},
		{"/shows/a.exr", recent, func(o *Objective) { o.ChangeTime, o.Rules = now+int64(30*day), []string{} }},
		{"/shows/a.exr", Attributes{Size: 1 << 20}, func(o *Objective) { o.Rules = []string{} }},
		{"/shows/heron/a.exr", old, func(o *Objective) {
			o.PlaceOn, o.Allowed = core.NewLocationSet(mtl), core.NewLocationSet(lon, mtl)
			o.Confined, o.EvictOrigin, o.Rules = true, true, []string{"archive", "embargo"}
		}},
		{"/scratch/a", recent, func(o *Objective) { o.SiteDurability, o.Rules = true, []string{"scratch"} }},
	} {
		expected := (*Policy)(nil).Evaluate(testCase.path, testCase.attributes, now)
		testCase.change(&expected)
		require.Equal(t, expected, policy.Evaluate(testCase.path, testCase.attributes, now), "path %q", testCase.path)
	}
}

func TestMatchingRulesCombine(t *testing.T) {
	policy := mustParse(t, formatRules(
		"match: /a/**, place_on: [lon, van], priority: high, durability: site, exclude_from: mum",
		"match: /b/**, place_on: mtl, priority: low, durability: global, exclude_from: van, keep_versions: 0"))
	objective := policy.EvaluateLinks([]string{"/b/file", "/a/file"}, Attributes{}, now)
	require.Equal(t, core.NewLocationSet(lon, mtl), objective.PlaceOn)
	require.Equal(t, core.NewLocationSet(lon, mtl, core.LocationBucket), objective.Allowed&testLocations.With(core.LocationInline))
	require.Equal(t, PriorityLow, objective.Priority)
	require.False(t, objective.SiteDurability)
	require.Zero(t, objective.KeepVersions)
}

// matchSegments is the reference matcher: backtracking, without an automaton.
func matchSegments(pattern, names []string) bool {
	switch {
	case len(pattern) == 0 || len(names) == 0:
		return len(pattern) == len(names)
	case pattern[0] == recursiveSegment:
		return len(pattern) == 1 || matchSegments(pattern[1:], names) || matchSegments(pattern, names[1:])
	}
	return doublestar.MatchUnvalidated(pattern[0], names[0]) && matchSegments(pattern[1:], names[1:])
}

func TestAutomatonAgreesWithReferenceMatcher(t *testing.T) {
	segments := rapid.SliceOfN(rapid.SampledFrom([]string{"**", "*", "a", "ab", "a*", "*b", "*a*", "?", "[!a]", "{a,b*}", `\*`, "a?b"}), 1, 4)
	for seed := range 2000 {
		patterns := rapid.SliceOfN(segments, 1, 8).Example(seed)
		names := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "ab", "*", "a\xffb", "é"}), 1, 5).Example(seed)
		var rules, expected []string
		for index, pattern := range patterns {
			rules = append(rules, fmt.Sprintf("match: '/%s', place_on: lon", strings.Join(pattern, "/")))
			if matchSegments(pattern, names) {
				expected = append(expected, fmt.Sprintf("rule-%d", index+1))
			}
		}
		policy, last := mustParse(t, formatRules(rules...)), len(names)-1
		require.Equal(t, expected, policy.Evaluate("/"+strings.Join(names, "/"), Attributes{}, now).Rules, "seed %d", seed)
		require.Equal(t, expected, policy.GetScope(strings.Join(names[:last], "/")).EvaluateEntry(names[last], Attributes{}, now).Rules, "seed %d", seed)
		for depth := range names {
			canMatch := DecodePatterns(policy.EncodePatterns()).CanMatchBelow(strings.Join(names[:depth], "/"))
			require.True(t, canMatch || expected == nil, "seed %d: an ancestor of a match was pruned", seed)
		}
	}
}

func TestBracesMayContainSlashes(t *testing.T) {
	policy := mustParse(t, formatRules("match: '/{a/b,c/{d,e}}/[{]x', place_on: lon"))
	require.Equal(t, []string{"a/b/[{]x", "c/d/[{]x", "c/e/[{]x"}, policy.EncodePatterns())
}

func TestCanMatchBelowPrunes(t *testing.T) {
	policy := mustParse(t, formatRules("match: /shows/*/assets/*.tx, place_on: lon"))
	for directory, expected := range map[string]bool{
		"/": true, "/shows/a": true, "/shows/a/assets": true, "/home": false, "/shows/a/shots": false, "/shows/a/assets/b.tx": false,
	} {
		require.Equal(t, expected, policy.CanMatchBelow(directory), directory)
	}
}

func TestCrossesResidency(t *testing.T) {
	policy := mustParse(t, formatRules("match: [/heron/**, /egret/**], confine_to: [lon, mtl]", "match: /shows/*/secret/**, exclude_from: van"))
	for _, testCase := range []struct {
		source, destination   string
		isDirectory, expected bool
	}{
		{"/heron/a", "/heron/b/a", false, false},
		{"/heron/a", "/egret/a", true, false},
		{"/heron/a", "/a", false, true},
		{"/a", "/heron/a", false, true},
		{"/heron", "/other", true, true},
		{"/shows/a", "/shows/b", true, false},
		{"/shows/a", "/archive/a", true, true},
		{"/shows/a", "/archive/a", false, false},
		{"/shows/a/public", "/archive/a", true, false},
	} {
		require.Equal(t, testCase.expected, policy.CrossesResidency(testCase.source, testCase.destination, testCase.isDirectory), "%+v", testCase)
	}
}

func TestDiffSelectsChangedRules(t *testing.T) {
	const first, second, third = "match: /a/**, priority: low", "match: /a/b/**, priority: high", "match: /c/**, place_on: lon"
	previous := mustParse(t, formatRules(first, second, third))
	for source, expected := range map[string][]string{
		formatRules("name: renamed, "+first, second, third):       nil,
		formatRules(first, third):                                 {"a/b/**"},
		formatRules(first, second, "match: /d/**, place_on: lon"): {"d/**", "c/**"},
		formatRules(first, second, "match: /c/**, place_on: van"): {"c/**", "c/**"},
		formatRules(second, first, third):                         {"a/**", "a/**"},
	} {
		require.Equal(t, expected, Diff(previous, mustParse(t, source)).EncodePatterns(), source)
	}
}

func BenchmarkEvaluate1000Rules(b *testing.B) {
	for name, formats := range map[string][]string{
		"anchored":   {"/shows/show%d/assets/**/*.tx", "/shows/show%d/shots/*/lighting/**", "/shows/show%d/**/*.{exr,mov}", "/shows/show%d/**"},
		"unanchored": {"/**/*.ext%d", "/**/layer%d_*.exr", "/shows/*/**/v%d/**", "/shows/*/shots/sh%d*/**/*.exr"},
	} {
		var rules, paths []string
		for index := range 1000 {
			rules = append(rules, fmt.Sprintf("match: '"+formats[index%4]+"', place_on: lon", index/4))
			paths = append(paths, fmt.Sprintf("/shows/show%d/shots/sh%d/lighting/render/v%d/layer%d_beauty.%04d.exr", index%250, index, index%30, index%100, index))
		}
		policy := mustParse(b, formatRules(rules...))
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				policy.Evaluate(paths[index%len(paths)], Attributes{}, now)
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "paths/s")
		})
		globs := policy.EncodePatterns()
		b.Run(name+"-linear-baseline", func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				for _, glob := range globs {
					doublestar.MatchUnvalidated(glob, paths[index%len(paths)][1:])
				}
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "paths/s")
		})
	}
}
