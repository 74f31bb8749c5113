package history

import (
	"testing"
	"time"
)

func TestCloseMustWaitForAShortCut(t *testing.T) {
	addFailedClose := func(second float64, cutSeconds ...[2]int64) func(*builder) {
		return func(b *builder) {
			for _, cut := range cutSeconds {
				b.addFault(cut[0], cut[1], "lon").IsPartition = true
			}
			b.addOperation(lon, second, KindSave, "frame", OutcomeFailed).HasFailedInClose = true
		}
	}
	requireViolations(t, map[string]func(*builder){
		"the cut has outlasted save_timeout": addFailedClose(40, [2]int64{10, 60}),
		"two cuts have done so together":     addFailedClose(40, [2]int64{10, 30}, [2]int64{32, 60}),
	})
	requireViolations(t, map[string]func(*builder){
		"the cut has just begun":        addFailedClose(15, [2]int64{10, 60}),
		"an earlier cut ended long ago": addFailedClose(105, [2]int64{10, 60}, [2]int64{100, 110}),
	}, PromiseAvailable)
}

func TestCutOffSiteMustServeAPinnedFile(t *testing.T) {
	addFailedRead := func(volumeFaultSecond int64) func(*builder) {
		return func(b *builder) {
			b.faults = append(b.faults, Fault{Start: time.Unix(volumeFaultSecond, 0), End: time.Unix(volumeFaultSecond+1, 0), VolumeSite: "van"})
			b.addFault(10, 60, "van").IsPartition = true
			b.addOperation(van, 20, KindRead, "frame", OutcomeFailed).PrefetchTime = convertSeconds(5)
		}
	}
	requireViolations(t, map[string]func(*builder){"a volume failed after the pin": addFailedRead(7)})
	requireViolations(t, map[string]func(*builder){"a volume failed before the pin": addFailedRead(2)}, PromiseCutOff)
}
