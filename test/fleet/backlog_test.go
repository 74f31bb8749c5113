package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogReportCombinesTheVotersOfASite(t *testing.T) {
	report := backlogReport{loadSeconds: 3}
	firstLeader := backlogHistory{Samples: [][]float64{{0, 5}, {200, 7}, nil, {0, 0}, {0, 0}, {0, 0}}}
	secondLeader := backlogHistory{Samples: [][]float64{{0, 0}, {0, 0}, {900, 8}, {800, 9}, {300, 20}, {50, 30}}}
	histories := []backlogHistory{firstLeader, secondLeader}
	require.Equal(t, "200.0, 900.0, 2 s", report.describeBacklog(histories, 0))
	require.Equal(t, "7.0, 9.0, not within 2 s", report.describeBacklog(histories, 1))
	require.Equal(t, "no samples", report.describeBacklog(nil, 0))
}
