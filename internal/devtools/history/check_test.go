package history

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Clients of the test histories. Client lon is the host of every path.
const (
	lon = iota
	lon2
	van
	mum
)

const auditSecond = 1000

var testSites = []string{"lon", "lon", "van", "mum"}

func convertSeconds(seconds float64) Time { return Time(seconds * float64(time.Second)) }

// builder builds histories. Operations take half a second unless a test changes End.
type builder struct {
	operations       []*Operation
	faults           []Fault
	uncertainty      time.Duration
	killedRecorders  []int
	finalStateBySite [2]map[string]*Operation // At lon and van.
}

func (b *builder) addOperation(client int, second float64, kind Kind, path string, outcome Outcome) *Operation {
	operation := &Operation{
		Client: client, Site: testSites[client], Kind: kind, Path: path, Outcome: outcome, Start: convertSeconds(second), End: convertSeconds(second + 0.5),
	}
	if !kind.isRead() && kind != KindMove {
		operation.Version, operation.Size = Version{client, operation.Start}, len(b.operations)+1
	}
	b.operations = append(b.operations, operation)
	return operation
}

// addWrite also makes the write the final state of path.
func (b *builder) addWrite(client int, second float64, kind Kind, path string) *Operation {
	write := b.addOperation(client, second, kind, path, OutcomeOK)
	b.setFinal(path, write)
	return write
}

func (b *builder) addSave(client int, second float64) *Operation {
	return b.addWrite(client, second, KindSave, "frame")
}

func (b *builder) addRead(client int, second float64, write *Operation) *Operation {
	read := b.addOperation(client, second, KindRead, write.Path, OutcomeOK)
	read.Version = write.Version
	return read
}

func (b *builder) addRename(client int, second float64, kind Kind, stage *Operation, path string, outcome Outcome) *Operation {
	rename := b.addOperation(client, second, kind, path, outcome)
	rename.Source = stage.Path
	if kind != KindMove {
		rename.Version = stage.Version
	}
	return rename
}

// setFinal sets what both audits find at path. A nil write means nothing.
func (b *builder) setFinal(path string, write *Operation) {
	for _, state := range b.finalStateBySite {
		state[path] = write
	}
}

func (b *builder) setFinalLog(appends ...*Operation) {
	b.setFinal("log", &Operation{Version: appends[len(appends)-1].Version, Entries: listVersions(appends...)})
}

func listVersions(writes ...*Operation) (versions []Version) {
	for _, write := range writes {
		versions = append(versions, write.Version)
	}
	return versions
}

func (b *builder) addFault(startSecond, endSecond int64, locations ...string) *Fault {
	b.faults = append(b.faults, Fault{Start: time.Unix(startSecond, 0), End: time.Unix(endSecond, 0), Locations: locations})
	return &b.faults[len(b.faults)-1]
}

// addInterruptedMove adds a rename from lon's directory to mum's without effect, and a cut of mum at second 20.
func (b *builder) addInterruptedMove(second float64) (stage *Operation) {
	stage = b.addWrite(lon, 1, KindStage, "lon/source")
	b.addFault(20, 90, "mum").IsPartition = true
	b.addRename(mum, second, KindMove, stage, "mum/moved", OutcomeRefused).Host = mum
	return stage
}

// addFailedSaveAfterRetirement retires lon, and fails a save to its directory while mum is down.
func (b *builder) addFailedSaveAfterRetirement(heir string) {
	retirement := b.addFault(1, 5, "lon")
	retirement.Retires, retirement.Heir = true, heir
	b.addFault(10, 20, "mum")
	b.addOperation(van, 11, KindSave, "frame", OutcomeFailed)
}

// addFailedMkdirsAroundRestore adds one mkdir whose fsync fails during a restore, and laterCount after it.
func (b *builder) addFailedMkdirsAroundRestore(laterCount int) {
	b.addFault(0, 5, "lon").LosesState = true
	for index := range 1 + laterCount {
		mkdir := b.addOperation(lon, float64(10*index), KindClaim, strconv.Itoa(index), OutcomeFailed)
		mkdir.Version, mkdir.LaterCalls = Version{}, []Call{{Start: mkdir.Start + 1}}
	}
}

func checkHistory(build func(*builder)) *Report {
	b := &builder{finalStateBySite: [2]map[string]*Operation{{}, {}}}
	build(b)
	for index, client := range []int{lon, van} {
		b.addOperation(client, auditSecond, KindAudit, "", OutcomeOK)
		for path, write := range b.finalStateBySite[index] {
			if write != nil {
				read := b.addOperation(client, auditSecond, KindFinal, path, OutcomeOK)
				read.Version, read.Entries = write.Version, write.Entries
			}
		}
	}
	var histories []History
	for client, site := range testSites {
		b.addOperation(client, 0, KindRead, "unused", OutcomeAbsent)
		operations := selectOperations(b.operations, func(operation *Operation) bool { return operation.Client == client })
		histories = append(histories, History{client, site, operations, !slices.Contains(b.killedRecorders, client)})
	}
	return Check(histories, b.faults, b.uncertainty)
}

// requireViolations checks that each history violates exactly the expected promises.
func requireViolations(t *testing.T, histories map[string]func(*builder), expected ...Promise) {
	t.Helper()
	for name, build := range histories {
		t.Run(name, func(t *testing.T) {
			report := checkHistory(build)
			require.ElementsMatch(t, expected, slices.Collect(maps.Keys(report.ViolationCounts)), "%v", report.Violations)
		})
	}
}

func TestPermittedHistoriesPass(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"another site lags by less than 5 s": func(b *builder) {
			old := b.addSave(lon, 1)
			b.addSave(lon, 2)
			b.addRead(van, 7, old)
		},
		"a site lags until 5 s after its cut": func(b *builder) {
			old := b.addSave(lon, 1)
			b.addSave(lon, 2)
			b.addFault(4, 60, "van")
			b.addRead(van, 64, old)
		},
		"the order is within the clock uncertainty": func(b *builder) {
			b.uncertainty = 200 * time.Millisecond
			old := b.addSave(lon, 1)
			b.addSave(lon, 2)
			b.addRead(lon2, 2.6, old)
		},
		"a failed save has no effect": func(b *builder) {
			b.addSave(lon, 1)
			b.addFault(2, 3, "lon")
			b.addRead(lon, 3, b.addOperation(lon, 2, KindSave, "frame", OutcomeFailed))
		},
		"a failed save takes effect later": func(b *builder) {
			old := b.addSave(lon, 1)
			b.addFault(2, 3, "lon")
			b.addSave(van, 2).Outcome = OutcomeFailed
			b.addRead(lon, 30, old)
		},
		"an unacknowledged save is lost with the only site that saw it": func(b *builder) {
			b.addSave(lon, 1)
			b.addFault(2, 9, "lon").LosesState = true
			b.addRead(lon2, 3, b.addOperation(lon, 2, KindSave, "frame", OutcomeFailed))
		},
		"a killed recorder omits a write": func(b *builder) {
			b.killedRecorders = []int{mum}
			b.addSave(lon, 1)
			b.setFinal("frame", &Operation{Version: Version{mum, convertSeconds(2)}})
		},
		"an open and a close each fail within their bound, which an election extends": func(b *builder) {
			b.addFault(0, 60, "lon")
			b.addFault(5, 7).ElectingSite = "van"
			save := b.addOperation(van, 1, KindSave, "frame", OutcomeFailed)
			save.LaterCalls, save.End = []Call{{Start: convertSeconds(12.9), Saves: true}}, convertSeconds(42.8)
		},
		"a directory fsync reports a change that a restore lost": func(b *builder) { b.addFailedMkdirsAroundRestore(1) },
		"a cut-off site keeps the name that it was moving": func(b *builder) {
			b.addRename(lon, 40, KindMove, b.addInterruptedMove(20), "lon/moved", OutcomeFailed)
		},
		"a lookup waits for its own site for less than save_timeout": func(b *builder) {
			b.addFault(0, 60, "van")
			b.addOperation(van, 1, KindStat, "frame", OutcomeFailed).End = convertSeconds(30)
		},
		"a call waits for its paused mount": func(b *builder) {
			b.addFault(1, 100).Clients = []int{van}
			b.addOperation(van, 1, KindStat, "frame", OutcomeAbsent).End = convertSeconds(101)
		},
		"the heir of a directory is down": func(b *builder) { b.addFailedSaveAfterRetirement("mum") },
		"a killed mount fails reads": func(b *builder) {
			b.addFault(1, 2).Clients = []int{van}
			b.addOperation(van, 1, KindRead, "frame", OutcomeFailed)
		},
		"an update follows one that failed": func(b *builder) {
			b.addFault(1, 2, "lon")
			b.addWrite(van, 5, KindUpdate, "counter").Previous = b.addOperation(lon, 1, KindUpdate, "counter", OutcomeFailed).Version
		},
	})
}

func TestHistoriesWithoutEvidenceDoNotPass(t *testing.T) {
	require.ErrorContains(t, Check(nil, nil, 0).CheckResults(), "audit")
	require.ErrorContains(t, checkHistory(func(*builder) {}).CheckResults(), "no write succeeded")
	require.NoError(t, checkHistory(func(b *builder) { b.addSave(lon, 1) }).CheckResults())
}
