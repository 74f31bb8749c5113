package history

import "testing"

func TestOutageOfTheBucketPermitsOnlyErrorsOfArchivedReads(t *testing.T) {
	addFailure := func(kind Kind, path string, holdsArchive bool) func(*builder) {
		return func(b *builder) {
			b.addWrite(lon, 1, KindSave, path)
			b.addFault(10, 20, bucketLocation).HoldsArchive = holdsArchive
			b.addOperation(mum, 15, kind, path, OutcomeFailed)
		}
	}
	const archivedPath = "0" + archivedPathSuffix
	requireViolations(t, map[string]func(*builder){"a read of the archived frame": addFailure(KindRead, archivedPath, true)})
	requireViolations(t, map[string]func(*builder){
		"without an archive":     addFailure(KindRead, archivedPath, false),
		"a stat":                 addFailure(KindStat, archivedPath, true),
		"a read of another file": addFailure(KindRead, "0/frames/1", true),
	}, PromiseNoDanglingName)
}
