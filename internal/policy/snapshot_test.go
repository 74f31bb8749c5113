package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

const snapshotPolicySource = `rules:
  - {name: hourly, match: /shows/*, snapshot: {every: 1h, keep: 7 days}}
  - {match: /shows/**, keep_versions: 0, "snap\x73hot": {every: 1d, keep: 30d}}
`

func TestSnapshotScheduleIsParsedAndNeedsClusterVersion5(t *testing.T) {
	parsed, err := Parse([]byte(snapshotPolicySource), nil)
	require.NoError(t, err)
	require.Equal(t, SnapshotSchedule{Interval: time.Hour, Retention: 7 * 24 * time.Hour}, parsed.Rules()[0].GetSnapshotSchedule())
	require.NoError(t, parsed.CheckClusterVersion(core.ClusterVersion5))
	coretest.RequireKind(t, core.KindUnsupported, parsed.CheckClusterVersion(core.ClusterVersion4))
}

func TestInvalidSnapshotScheduleIsRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		"snapshot: {}":                    "needs both every and keep",
		"snapshot: {every: 1h}":           "needs both every and keep",
		"snapshot: {every: 0, keep: 1h}":  "each at least 1s",
		"snapshot: 1h":                    "expected a mapping with the keys every, keep",
		"snapshot: {every: 1m, keep: 7d}": "would keep 10080 snapshots",
		"snapshot: {every: 1h, keep: 1d}, when: {older_than: 1d}": "cannot combine when with snapshot",
		"every: 1h": `unknown key "every"`,
	} {
		_, err := Parse([]byte("rules:\n  - {match: /a, "+keys+"}"), nil)
		require.ErrorContains(t, err, expected, keys)
		require.ErrorContains(t, err, "line 2", keys)
	}
}

func TestExcerptForClusterVersion4OmitsOnlySnapshotSchedules(t *testing.T) {
	for _, subtree := range []string{"", "/shows/kestrel"} {
		excerpt, err := BuildExcerpt([]byte(snapshotPolicySource), subtree, core.ClusterVersion4)
		require.NoError(t, err)
		require.NotContains(t, string(excerpt), "every")
		parsed, err := ParseExcerpt(excerpt, nil)
		require.NoError(t, err)
		objective := parsed.Evaluate("/shows/kestrel/a.exr", Attributes{}, 0)
		require.Equal(t, []string{"rule-2"}, objective.Rules)
		require.Zero(t, objective.KeepVersions)
	}
	const source = "rules: [{match: /a, live: true}] # comment"
	excerpt, err := BuildExcerpt([]byte(source), "", core.ClusterVersion4)
	require.NoError(t, err)
	require.Equal(t, source, string(excerpt))
}
