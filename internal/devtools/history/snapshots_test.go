package history

import "testing"

func (b *builder) addSnapshot(second float64) {
	b.addOperation(lon, second, KindSnapshot, "", OutcomeOK).Snapshot = "s"
}

func (b *builder) addSnapshotRead(client int, second float64, write *Operation) *Operation {
	read := b.addRead(client, second, write)
	read.Kind, read.Snapshot = KindSnapshotRead, "s"
	return read
}

func TestPlantedSnapshotViolations(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"it lacks a save that returned before": func(b *builder) {
			older := b.addSave(van, 1)
			b.addSave(van, 2)
			b.addSnapshot(3)
			b.addSnapshotRead(mum, 4, older)
		},
		"it has a later save": func(b *builder) {
			b.addSnapshot(1)
			b.addSnapshotRead(mum, 4, b.addSave(van, 3))
		},
		"two sites differ": func(b *builder) {
			b.addSnapshot(3)
			b.addSnapshotRead(lon, 4, b.addSave(van, 1))
			b.addSnapshotRead(mum, 5, b.addSave(van, 3))
		},
		"a manifest lacks its frame": func(b *builder) {
			b.addSnapshot(3)
			b.addSnapshotRead(mum, 5, b.addSave(van, 1))
			frame := b.addSave(van, 3)
			b.addSnapshotRead(mum, 4, b.addWrite(van, 3.2, KindSave, "manifest")).References = map[string]Version{frame.Path: frame.Version}
		},
		"a read fails without a fault": func(b *builder) {
			b.addSnapshot(2)
			b.addSnapshotRead(mum, 4, b.addSave(van, 1)).Outcome = OutcomeFailed
		},
	}, PromiseSnapshot)
}

func TestSnapshotMayShowEitherSideOfAConcurrentSave(t *testing.T) {
	for _, showsNewer := range []bool{false, true} {
		requireViolations(t, map[string]func(*builder){"snapshot": func(b *builder) {
			shown, newer := b.addSave(van, 1), b.addSave(van, 3)
			if showsNewer {
				shown = newer
			}
			b.addSnapshot(3)
			b.addSnapshotRead(mum, 5, shown)
		}})
	}
}
