package history

import "testing"

func TestPlantedQuotaViolations(t *testing.T) {
	addLimitedSave := func(b *builder, second float64, path string, outcome Outcome) {
		addSave := b.addWrite
		if outcome != OutcomeOK {
			addSave = func(client int, second float64, kind Kind, path string) *Operation {
				return b.addOperation(client, second, kind, path, outcome)
			}
		}
		save := addSave(lon, second, KindSave, path)
		save.Size, save.ByteLimit = 60, 100
	}
	requireViolations(t, map[string]func(*builder){
		"a directory exceeds its limit": func(b *builder) {
			addLimitedSave(b, 1, "limited/first", OutcomeOK)
			addLimitedSave(b, 2, "limited/second", OutcomeOK)
		},
		"a save that fits is refused": func(b *builder) {
			addLimitedSave(b, 1, "limited/first", OutcomeRefused)
			addLimitedSave(b, 3, "limited/second", OutcomeOK)
		},
	}, PromiseQuota)
}
