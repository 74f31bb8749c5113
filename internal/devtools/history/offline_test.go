package history

import (
	"testing"
	"time"
)

// addOfflineMode cuts lon off from second 10 to 60. The mode begins at second 20.
func (b *builder) addOfflineMode() *Fault {
	fault := b.addFault(10, 60, "lon")
	fault.IsPartition, fault.OfflineRequestTime, fault.OfflineTime = true, time.Unix(19, 0), time.Unix(20, 0)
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
		"a save from before the mode is lost":                addLostSave(lon, 15, true),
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

func TestOfflineUpdatesSurviveAsAChain(t *testing.T) {
	addUpdates := func(b *builder) (first *Operation) {
		b.addOfflineMode().LosesState = true
		first, second := b.addWrite(lon, 30, KindUpdate, "counter"), b.addWrite(lon, 31, KindUpdate, "counter")
		second.Previous, b.addWrite(van, 70, KindUpdate, "counter").Previous = first.Version, second.Version
		return first
	}
	requireViolations(t, map[string]func(*builder){"a later update shows that two offline updates survived": func(b *builder) { addUpdates(b) }})
	requireViolations(t, map[string]func(*builder){
		"a later update returns to the first of them": func(b *builder) {
			first := addUpdates(b)
			b.addWrite(mum, 80, KindUpdate, "counter").Previous = first.Version
		},
	}, PromiseLock)
}

func TestOnlyAnUnprotectedStageMayEndUnderItsTemporaryName(t *testing.T) {
	addStage := func(second float64, losesState bool, finalPaths ...string) func(*builder) {
		return func(b *builder) {
			b.addOfflineMode().LosesState = losesState
			stage := b.addOperation(lon, second, KindStage, "source", OutcomeOK)
			b.addRename(lon, 40, KindClaim, stage, "destination", OutcomeFailed)
			for _, path := range finalPaths {
				b.setFinal(path, stage)
			}
		}
	}
	const temporaryPath = "source" + TemporarySuffix
	requireViolations(t, map[string]func(*builder){
		"nothing survives":       addStage(30, true),
		"only the link survives": addStage(30, true, temporaryPath),
	})
	requireViolations(t, map[string]func(*builder){
		"the link and the source":        addStage(30, true, temporaryPath, "source"),
		"the link and the destination":   addStage(30, true, temporaryPath, "destination"),
		"the source and the destination": addStage(30, true, "source", "destination"),
	}, PromiseAllOrNothing)
	requireViolations(t, map[string]func(*builder){
		"the site kept its state":    addStage(30, false, temporaryPath),
		"the stage precedes the cut": addStage(1, true, temporaryPath),
	}, PromiseAtomic, PromiseAllOrNothing)
}
