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

func (b *builder) addAbsentSnapshotRead(second float64, write *Operation) {
	read := b.addSnapshotRead(mum, second, write)
	read.Outcome, read.Version, read.Size = OutcomeAbsent, Version{}, 0
}

func TestSnapshotReadMayReturnENOENT(t *testing.T) {
	requireViolations(t, map[string]func(*builder){
		"for a later file": func(b *builder) {
			b.addSnapshot(1)
			b.addAbsentSnapshotRead(4, b.addSave(van, 3))
		},
		"after a deletion has begun": func(b *builder) {
			b.addSnapshot(2)
			b.addOperation(lon, 3, KindSnapshotDelete, "", OutcomeOK).Snapshot = "s"
			b.addAbsentSnapshotRead(4, b.addSave(van, 1))
		},
		"if a site was lost before the snapshot was durable": func(b *builder) {
			b.addOperation(lon, 20, KindSnapshot, "", OutcomeFailed).Snapshot = "s"
			b.addFault(20, 90, "van").LosesState = true
			b.addAbsentSnapshotRead(40, b.addSave(lon, 1))
		},
	})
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
		"a read returns ENOENT during a cut": func(b *builder) {
			b.addSnapshot(2)
			b.addAbsentSnapshotRead(4, b.addSave(van, 1))
			b.addFault(3, 9, "van").IsPartition = true
		},
		"a read returns ENOENT after the loss of a site": func(b *builder) {
			b.addSnapshot(2)
			b.addAbsentSnapshotRead(40, b.addSave(van, 1))
			b.addFault(30, 90, "van").LosesState = true
		},
		"a creation returns ENOENT": func(b *builder) {
			b.addOperation(lon, 4, KindSnapshot, "", OutcomeAbsent).Snapshot = "s"
			b.addFault(3, 9, "van").IsPartition = true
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
