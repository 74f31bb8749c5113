package monitor

import (
	"context"
	"fmt"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// NamespaceUsage has the totals of the whole namespace, as a quota counts them.
type NamespaceUsage struct {
	Site     string `json:"site"` // The site that reported them.
	Current  Usage  `json:"current"`
	Retained Usage  `json:"retained"`
}

func (u *NamespaceUsage) String() string {
	return fmt.Sprintf("Files and directories: %d (%s). Retained versions: %d (%s).", u.Current.FileCount, u.Current.Size, u.Retained.FileCount, u.Retained.Size)
}

func convertCharge(charge *pb.Charge) Usage {
	return Usage{FileCount: charge.GetFileCount(), Size: config.Size(charge.GetByteCount())}
}

// CollectUsage returns the totals of the first of views that has them, or nil while none has completed its backfill.
func CollectUsage(ctx context.Context, endpoint *transport.Endpoint, views []View) *NamespaceUsage {
	for _, view := range views {
		if usage := requestLeaderStatus(ctx, endpoint, view.Site, &pb.MetaStatusRequest{}).GetUsage(); usage != nil {
			return &NamespaceUsage{Site: view.Site.Name, Current: convertCharge(usage.GetCurrent()), Retained: convertCharge(usage.GetRetained())}
		}
	}
	return nil
}
