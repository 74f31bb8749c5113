package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (p *planner) planSetPrefetchPins(request *pb.SetPrefetchPins) error {
	p.addEffect(&pb.Effect{Change: &pb.Effect_SetPrefetchPins{SetPrefetchPins: request}})
	return p.requireClusterVersion("replicated pins", core.ClusterVersion4)
}

// setPrefetchPins commutes with the records of other sites, because only a site's own stream changes its key.
func (t *transaction) setPrefetchPins(effect *pb.SetPrefetchPins) {
	t.writeBytes(tablePrefetchPins.makeKey(uint64(t.record.Site)), effect.GetEncodedPins())
}

// GetPrefetchPins returns the last SetPrefetchPins of site, or nil if it has committed none.
func (v *View) GetPrefetchPins(site core.SiteID) (*pb.SetPrefetchPins, error) {
	key := tablePrefetchPins.makeKey(uint64(site))
	if !v.hasKey(key) {
		return nil, v.err
	}
	return finishRead(v, &pb.SetPrefetchPins{EncodedPins: v.readBytes(key)}, nil)
}
