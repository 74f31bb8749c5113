package pacer

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestBudgetAdmitsClassesByWeightAndNotByArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const normal, high = pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_NORMAL, pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_HIGH
		budget, granted := NewBudget(0), make(chan pb.TrafficClass)
		for _, class := range []pb.TrafficClass{normal, high} {
			for range 20 {
				go func() {
					if budget.Acquire(t.Context(), class, 1) == nil {
						granted <- class
					}
				}()
			}
			synctest.Wait()
		}
		countByClass := map[pb.TrafficClass]int{}
		for range 20 {
			budget.Release(1)
			countByClass[<-granted]++
		}
		require.Equal(t, map[pb.TrafficClass]int{high: 16, normal: 4}, countByClass)
	})
}
