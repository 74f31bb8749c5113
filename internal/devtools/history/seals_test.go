package history

import "testing"

func TestPlantedSealViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"a sealed tree changes": func(b *builder) {
			b.addOperation(lon, 1, KindSeal, "tree", OutcomeOK)
			b.addOperation(van, 2, KindSealProbe, "tree", OutcomeOK)
			b.addOperation(lon, 3, KindUnseal, "tree", OutcomeOK)
		},
		"a command fails without a fault": func(b *builder) { b.addOperation(lon, 1, KindUnseal, "tree", OutcomeFailed) },
	}, PromiseSeal)
}
