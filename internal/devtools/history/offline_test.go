package history

import (
	"testing"
	"time"
)

// addOfflineMode cuts lon off from second 10 to 60. The mode begins at second 20.
func (b *builder) addOfflineMode() *Fault {
	fault := b.addFault(10, 60, "lon")
	fault.IsPartition, fault.OfflineTime = true, time.Unix(20, 0)
	return fault
}

func TestOfflineModeExcusesOnlyTheLossOfItsOwnSaves(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"an offline save is lost with its site": func(b *builder) {
			b.addSave(lon, 1)
			b.addOfflineMode().LosesState = true
			b.addRead(lon2, 31, b.addOperation(lon, 30, KindSave, "frame", OutcomeOK))
		},
		"a save fails before the mode begins": func(b *builder) {
			b.addOfflineMode()
			b.addOperation(lon, 15, KindSave, "frame", OutcomeFailed)
		},
	})
	addLostSave := func(client int, second float64, losesState bool) func(*builder) {
		return func(b *builder) {
			b.addOfflineMode().LosesState = losesState
			b.addOperation(client, second, KindSave, "frame", OutcomeOK)
		}
	}
	requireViolations(t, map[string]func(*builder){
		"an offline save is lost although its site survives": addLostSave(lon, 30, false),
		"a save from before the cut is lost":                 addLostSave(lon, 5, true),
		"a save of another site is lost":                     addLostSave(van, 30, true),
	}, PromiseDurable)
	requireViolations(t, map[string]func(*builder){
		"an offline save fails": func(b *builder) {
			b.addOfflineMode()
			b.addOperation(lon, 30, KindSave, "frame", OutcomeFailed)
		},
	}, PromiseAvailable)
	requireViolations(t, map[string]func(*builder){
		"an offline save is visible before its bytes": func(b *builder) {
			b.addOfflineMode().LosesState = true
			b.addSave(lon, 30)
			b.addOperation(van, 50, KindRead, "frame", OutcomeFailed)
		},
	}, PromiseNoDanglingName)
}
