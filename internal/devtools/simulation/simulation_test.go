package simulation

import (
	"flag"
	"log/slog"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 30, "the number of consecutive seeds")
	verbose   = flag.Bool("events", false, "log every event of the simulation")
)

func newLogger(t *testing.T) *slog.Logger {
	if *verbose {
		return slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	return slog.New(slog.DiscardHandler)
}

func TestSeeds(t *testing.T) { runSeeds(t, RunSeed) }

func runSeeds(t *testing.T, runSeed func(uint64, *slog.Logger) (Summary, error)) {
	testName := t.Name()
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Cleanup(func() { t.Logf("totals of %d seeds: %v", *seedCount, totals) })
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			summary, err := runSeed(seed, newLogger(t))
			if err != nil {
				t.Fatalf("%v\nreplay: go test ./internal/devtools/simulation -run %s -seed %d -seeds 1 -events", err, testName, seed)
			}
			require.Positive(t, summary.Counts["successful request"])
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range summary.Counts {
				totals[name] += count
			}
		})
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		first, err := RunSeed(seed, newLogger(t))
		require.NoError(t, err)
		second, err := RunSeed(seed, newLogger(t))
		require.NoError(t, err)
		require.Equal(t, first, second)
	}
}
