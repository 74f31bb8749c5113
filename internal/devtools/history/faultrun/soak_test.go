package faultrun

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

func TestIntervalCountsFailuresExceptAtTheSiteThatIsCutOff(t *testing.T) {
	start := time.Unix(1000, 0)
	newSave := func(site, path string, offset time.Duration, outcome history.Outcome) *history.Operation {
		saveTime := history.Time(start.Add(offset).UnixNano())
		return &history.Operation{
			Site: site, Kind: history.KindSave, Path: path, Outcome: outcome, Start: saveTime, End: saveTime + history.Time(300*time.Millisecond),
			LaterCalls: []history.Call{{Start: saveTime + history.Time(100*time.Millisecond), Saves: true}},
		}
	}
	s := &soak{run: &run{
		faults: []history.Fault{{Start: start.Add(10 * time.Second), End: start.Add(20 * time.Second), Locations: []string{"mum"}}},
		histories: []history.History{{Operations: []*history.Operation{
			newSave("lon", "0/turnover-0/1", 0, history.OutcomeOK),
			newSave("mum", "2/turnover-0/1", 25*time.Second, history.OutcomeOK),
			newSave("lon", "0/turnover-0/2", 15*time.Second, history.OutcomeFailed),
			newSave("mum", "2/turnover-0/2", 15*time.Second, history.OutcomeFailed),
			newSave("lon", "0/frames/1", time.Second, history.OutcomeOK),
			newSave("lon", "0/turnover-0/3", 30*time.Second, history.OutcomeOK),
		}}},
	}}
	interval := s.summarizeInterval(start, start.Add(30*time.Second))
	require.Equal(t, 3, interval.Saves.Count)
	require.Equal(t, 1, interval.Saves.MissCount)
	require.InDelta(t, 4, interval.Rate, 0.01)
	require.InDelta(t, 200, interval.Closes.P50Milliseconds, 0.01)
}
