package history

import (
	"testing"
	"time"
)

func TestPlantedDurabilityViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"a save is lost with its site": func(b *builder) {
			b.addSave(mum, 1)
			b.addOperation(mum, 2, KindSave, "frame", OutcomeOK)
			b.addFault(3, 9, "mum").LosesState = true
		},
		"a new file is lost": func(b *builder) { b.addOperation(lon, 1, KindSave, "frame", OutcomeOK) },
		"a claim is lost":    func(b *builder) { b.addOperation(lon, 1, KindClaim, "name", OutcomeOK) },
		"a rename is undone": func(b *builder) {
			b.addRename(van, 2, KindMove, b.addWrite(lon, 1, KindStage, "source"), "moved", OutcomeOK)
		},
		"an unlinked file returns": func(b *builder) {
			b.addSave(lon, 1)
			b.addOperation(lon, 2, KindUnlink, "frame", OutcomeOK)
		},
		"an append is lost": func(b *builder) {
			b.addWrite(lon, 1, KindAppend, "log")
			b.setFinalLog(b.addWrite(van, 1, KindAppend, "log"))
		},
		"a failed save replaces a later one": func(b *builder) {
			b.addFault(1, 2, "van")
			b.addSave(van, 1).Outcome = OutcomeFailed
			b.addOperation(lon, 3, KindSave, "frame", OutcomeOK)
		},
	}, PromiseDurable)
}

func TestPlantedDanglingNames(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"the bytes are lost with the writer's site": func(b *builder) {
			b.addFault(2, 9, "lon")
			b.addRead(van, 3, b.addSave(lon, 1)).Outcome = OutcomeFailed
		},
		"the audit cannot read the source of a rename": func(b *builder) {
			b.addRename(van, 2, KindMove, b.addOperation(lon, 1, KindStage, "source", OutcomeOK), "moved", OutcomeAbsent)
			b.addOperation(lon, auditSecond, KindFinal, "source", OutcomeFailed)
			b.addOperation(van, auditSecond, KindFinal, "source", OutcomeFailed)
		},
		"two sites fail one after the other": func(b *builder) {
			b.addFault(0, 1, "lon")
			b.addFault(2, 3, "mum")
			b.addOperation(van, 0, KindRead, "frame", OutcomeFailed).End = convertSeconds(3)
		},
		"an open version is collected": func(b *builder) { b.addOperation(van, 1, KindReread, "frame", OutcomeFailed) },
		"the audit cannot read a file": func(b *builder) { b.addOperation(van, auditSecond, KindFinal, "frame", OutcomeFailed) },
	}, PromiseNoDanglingName)
}

func TestPlantedMonotonicityViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"a second mount opens an older version, although cut off": func(b *builder) {
			old := b.addSave(van, 1)
			b.addFault(0, 9, "lon")
			b.addRead(lon, 3, b.addSave(van, 2))
			b.addRead(lon2, 4, old)
		},
		"open is older than stat, within the clock uncertainty": func(b *builder) {
			b.uncertainty = 200 * time.Millisecond
			old := b.addSave(van, 1)
			b.addOperation(lon, 3, KindStat, "frame", OutcomeOK).Size = b.addSave(van, 2).Size
			b.addRead(lon, 3.6, old)
		},
		"ENOENT follows a read": func(b *builder) {
			b.addRead(van, 2, b.addSave(lon, 1))
			b.addOperation(van, 3, KindRead, "frame", OutcomeAbsent)
		},
		"a failed save is visible and then undone": func(b *builder) {
			b.addFault(1, 2, "lon")
			b.addRead(van, auditSecond-1, b.addOperation(lon, 1, KindSave, "frame", OutcomeFailed))
		},
	}, PromiseMonotonic)
}

func TestPlantedTimelinessViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"stale after 5 s, while a third site is cut off": func(b *builder) {
			old := b.addSave(lon, 1)
			b.addSave(lon, 2)
			b.addFault(0, 60, "mum")
			b.addRead(van, 7.6, old)
		},
		"a site that is lost much later never passed on a failed save": func(b *builder) {
			b.addSave(lon, 1)
			b.addFault(2, 3, "mum")
			b.addRead(mum, 4, b.addOperation(lon2, 2, KindSave, "frame", OutcomeFailed))
			b.addFault(2, 3).Clients = []int{lon2}
			b.addFault(20, 30, "mum").LosesState = true
		},
		"absent 5 s after a cut": func(b *builder) {
			b.addSave(lon, 1)
			b.addFault(0, 60, "van")
			b.addOperation(van, 65.1, KindRead, "frame", OutcomeAbsent)
		},
	}, PromiseTimely)
}

func TestPlantedCutOffViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"ENOENT for an unreachable owner": func(b *builder) {
			b.addFault(0, 9, "van")
			b.addOperation(van, 1, KindSave, "frame", OutcomeAbsent)
		},
		"a cut-off site refuses a file that it holds": func(b *builder) {
			b.addFault(0, 9, "van").IsPartition = true
			b.addOperation(van, 1, KindRead, "frame", OutcomeFailed).IsHeld = true
		},
		"a fetch fails after 10 s": func(b *builder) {
			b.addFault(0, 60, "van").IsPartition = true
			b.addOperation(van, 1, KindRead, "frame", OutcomeFailed).End = convertSeconds(11.1)
		},
		"a create waits for its owner to return": func(b *builder) {
			b.addFault(0, 12, "lon")
			claim := b.addWrite(van, 1, KindClaim, "name")
			claim.LaterCalls, claim.End = []Call{{Start: convertSeconds(13), Saves: true}}, convertSeconds(14)
		},
		"a close fails after save_timeout": func(b *builder) {
			b.addFault(0, 60, "van").IsPartition = true
			save := b.addOperation(van, 1, KindSave, "frame", OutcomeFailed)
			save.LaterCalls, save.End = []Call{{Start: convertSeconds(2), Saves: true}}, convertSeconds(32.1)
		},
		"a call never returns": func(b *builder) {
			b.addFault(0, 200, "van")
			b.addOperation(van, 1, KindSave, "frame", OutcomePending).End = convertSeconds(100)
		},
		"a call waits for a catch-up and then succeeds": func(b *builder) {
			b.addFault(0, 22, "van").IsPartition = true
			b.addSave(van, 1).End = convertSeconds(22)
		},
		"a call that never returns waits for a cut": func(b *builder) {
			b.addFault(0, 22, "van").IsPartition = true
			b.addOperation(van, 1, KindRead, "frame", OutcomePending).End = convertSeconds(22)
		},
		"a close waits twice for its own site": func(b *builder) {
			b.addFault(0, 70, "van")
			save := b.addOperation(van, 1, KindSave, "frame", OutcomeFailed)
			save.LaterCalls, save.End = []Call{{Start: convertSeconds(2), Saves: true}}, convertSeconds(60)
		},
		"a long node fault excuses only one election": func(b *builder) {
			b.addFault(0, 60, "lon")
			b.addFault(0, 20).ElectingSite = "van"
			b.addOperation(van, 1, KindSave, "frame", OutcomeFailed).End = convertSeconds(16)
		},
		"a call outlasts the pause of its mount by save_timeout": func(b *builder) {
			b.addFault(1, 2).Clients = []int{van}
			b.addOperation(van, 1, KindStat, "frame", OutcomeAbsent).End = convertSeconds(33)
		},
		"a lookup takes save_timeout without any fault": func(b *builder) {
			b.addOperation(van, 1, KindStat, "frame", OutcomeAbsent).End = convertSeconds(32)
		},
	}, PromiseCutOff)
}

func TestPlantedCausalityViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"a manifest overtakes a third site's frame": func(b *builder) {
			old, current := b.addSave(mum, 1), b.addSave(mum, 2)
			b.addRead(van, 4, b.addWrite(lon, 3, KindPublish, "manifest")).References = map[string]Version{"frame": current.Version}
			b.addRead(van, 5, old)
		},
	}, PromiseCausal)
}

func TestPlantedAtomicityViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"torn read": func(b *builder) { b.addOperation(van, 1, KindRead, "frame", OutcomeCorrupt) },
		"partial size": func(b *builder) {
			b.addOperation(van, 2, KindStat, "frame", OutcomeOK).Size = b.addSave(lon, 1).Size - 1
		},
		"a descriptor changes size": func(b *builder) {
			old := b.addSave(lon, 1)
			reread := b.addRead(van, 3, b.addSave(lon, 2))
			reread.Kind, reread.Size = KindReread, old.Size
		},
		"a descriptor changes version": func(b *builder) {
			old := b.addSave(lon, 1)
			reread := b.addRead(van, 3, b.addSave(lon, 2))
			reread.Kind, reread.Previous = KindReread, old.Version
		},
		"another file's content":      func(b *builder) { b.setFinal("other", b.addSave(lon, 1)) },
		"a version that nobody wrote": func(b *builder) { b.setFinal("frame", &Operation{Version: Version{mum, 1}}) },
	}, PromiseAtomic)
}

func TestPlantedConvergenceViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"sites keep different concurrent saves": func(b *builder) {
			first := b.addSave(lon, 1)
			b.addSave(van, 1)
			b.finalStateBySite[0]["frame"] = first
		},
		"sites see concurrent saves in opposite orders": func(b *builder) {
			first, second := b.addSave(lon, 1), b.addSave(van, 1)
			b.addRead(mum, 2, second)
			b.addRead(mum, 3, first)
		},
		"two exclusive creates succeed": func(b *builder) {
			b.addWrite(lon, 1, KindClaim, "name")
			b.addOperation(van, 1.1, KindClaim, "name", OutcomeOK)
		},
		"every exclusive create is refused": func(b *builder) { b.addOperation(van, 1, KindClaim, "name", OutcomeRefused) },
	}, PromiseConvergent)
}

func TestPlantedPartialEffects(t *testing.T) {
	addFailedRename := func(b *builder, kind Kind, outcome Outcome) (stage *Operation) {
		stage = b.addWrite(lon, 1, KindStage, "source")
		b.addFault(2, 3, "lon")
		b.addRename(lon, 2, kind, stage, "destination", outcome)
		return stage
	}
	requireViolations(t, map[string]func(*builder){
		"a failed rename leaves no name":    func(b *builder) { b.setFinal(addFailedRename(b, KindMove, OutcomeFailed).Path, nil) },
		"a failed rename leaves two names":  func(b *builder) { b.setFinal("destination", addFailedRename(b, KindMove, OutcomeFailed)) },
		"a failed publish keeps its source": func(b *builder) { b.setFinal("destination", addFailedRename(b, KindPublish, OutcomeFailed)) },
		"a rename returns ENOENT but takes effect": func(b *builder) {
			b.setFinal("destination", addFailedRename(b, KindMove, OutcomeAbsent))
			b.setFinal("source", nil)
		},
	}, PromiseAllOrNothing)
}

func TestPlantedAppendViolations(t *testing.T) {
	addAppends := func(b *builder) (first, second *Operation) {
		return b.addWrite(mum, 1, KindAppend, "log"), b.addWrite(mum, 1.1, KindAppend, "log")
	}
	requireViolations(t, map[string]func(*builder){
		"applied twice": func(b *builder) {
			first, second := addAppends(b)
			b.setFinalLog(first, first, second)
		},
		"reordered after a read": func(b *builder) {
			first, second := addAppends(b)
			b.addRead(van, 2, second).Entries = listVersions(second)
			b.setFinalLog(first, second)
		},
		"against real time": func(b *builder) {
			b.setFinalLog(b.addWrite(lon, 2, KindAppend, "log"), b.addWrite(van, 1, KindAppend, "log"), b.addWrite(mum, 3, KindAppend, "log"))
		},
	}, PromiseAppend)
}

func TestPlantedLockViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"two holders read the same value": func(b *builder) {
			b.addWrite(lon, 1, KindUpdate, "counter")
			b.addWrite(van, 1, KindUpdate, "counter")
		},
		"a holder reads a later value": func(b *builder) {
			later, earlier := b.addWrite(mum, 3, KindUpdate, "counter"), b.addWrite(van, 1, KindUpdate, "counter")
			earlier.Previous = later.Version
			b.addWrite(lon, 5, KindUpdate, "counter").Previous = earlier.Version
		},
	}, PromiseLock)
}

func TestPlantedAvailabilityViolations(t *testing.T) {
	addFailedSave := func(locations ...string) func(*builder) {
		return func(b *builder) {
			b.addFault(0, 9, locations...)
			b.addOperation(van, 1, KindSave, "frame", OutcomeFailed)
		}
	}
	requireViolations(t, map[string]func(*builder){
		"one node is down": addFailedSave(), "the bucket is down": addFailedSave("bucket"), "a third site is down": addFailedSave("mum"),
		"a site that is not the heir is down": func(b *builder) { b.addFailedSaveAfterRetirement("van") },
		"a cut-off site keeps the directory from which it was moving a name": func(b *builder) {
			b.addInterruptedMove(20)
			b.addOperation(lon, 40, KindSave, "lon/frame", OutcomeFailed)
		},
		"a cut-off site keeps a name that it should have returned": func(b *builder) {
			b.addRename(lon, 40, KindMove, b.addInterruptedMove(10), "lon/moved", OutcomeFailed)
		},
		"a lost change is reported twice": func(b *builder) { b.addFailedMkdirsAroundRestore(2) },
	}, PromiseAvailable)
}
