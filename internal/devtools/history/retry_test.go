package history

import "testing"

// addFailedWrite adds a write at van that fails during a cut.
func (b *builder) addFailedWrite(kind Kind, path string) *Operation {
	b.addFault(2, 3, "van")
	return b.addOperation(van, 2, kind, path, OutcomeFailed)
}

func (b *builder) addRetry(second float64, write *Operation) {
	b.addOperation(write.Client, second, KindRetry, write.Path, OutcomeOK).Version = write.Version
}

func TestPermittedRetriesPass(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"a retry commits a save": func(b *builder) {
			b.addSave(lon, 1)
			failed := b.addFailedWrite(KindSave, "frame")
			b.addRetry(9, failed)
			b.setFinal("frame", failed)
		},
		"a retry finds a commit that was since replaced": func(b *builder) {
			failed, later := b.addFailedWrite(KindSave, "frame"), b.addSave(van, 5)
			b.addRetry(9, failed)
			b.addRead(van, 10, later)
		},
	})
}

func TestPlantedRetryViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"a retried save is lost": func(b *builder) {
			b.addSave(lon, 1)
			b.addRetry(9, b.addFailedWrite(KindSave, "frame"))
		},
		"a retried claim is lost": func(b *builder) { b.addRetry(9, b.addFailedWrite(KindClaim, "name")) },
		"a retried append is lost": func(b *builder) {
			b.addRetry(9, b.addFailedWrite(KindAppend, "log"))
			b.setFinalLog(b.addWrite(lon, 10, KindAppend, "log"))
		},
		"a retry replaces a later save": func(b *builder) {
			failed := b.addFailedWrite(KindSave, "frame")
			b.addSave(lon, 5)
			b.addRetry(9, failed)
			b.setFinal("frame", failed)
		},
	}, PromiseDurable)
}

func TestPlantedKilledWriterViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"a read finds its bytes": func(b *builder) { b.setFinal("frame", b.addOperation(lon, 1, KindKilledSave, "frame", OutcomeKilled)) },
		"a retry commits its bytes": func(b *builder) {
			killed := b.addOperation(lon, 1, KindKilledSave, "frame", OutcomeKilled)
			b.addRetry(2, killed)
			b.addSave(lon, 3)
		},
	}, PromiseAllOrNothing)
}
