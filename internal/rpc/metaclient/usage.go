package metaclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// HasQuotas reports whether any directory may have a quota, as of the latest barrier. It makes no call.
func (c *Client) HasQuotas() bool { return c.siteState.Load().GetHasQuotas() }

// GetUsage returns the totals of a directory, or of the directory of another inode, and the quotas that cover it.
func (c *Client) GetUsage(ctx context.Context, id core.InodeID) (*pb.UsageAnswer, error) {
	answer, err := c.QueryOne(ctx, &pb.Query{Query: &pb.Query_GetUsage{GetUsage: uint64(id)}})
	return answer.GetUsage(), err
}

// IsAdministrator reports whether the client has an administrator's certificate.
func (c *Client) IsAdministrator() bool { return c.endpoint.Identity().Role == config.RoleAdmin }
