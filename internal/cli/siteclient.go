package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

// siteClient is a command's connection to the meta nodes of one site.
type siteClient struct {
	cluster   *config.Cluster
	meta      *metaclient.Client
	placement placement.Client
}

func newSiteClient(endpoint *transport.Endpoint, site core.SiteID) siteClient {
	return wrapMetaClient(metaclient.New(endpoint, site, metaclient.Options{}))
}

func wrapMetaClient(meta *metaclient.Client) siteClient {
	return siteClient{cluster: meta.Config(), meta: meta, placement: placement.NewClient(meta)}
}

// keepsSymlinkAnnotation marks a path command that acts on a symbolic link, not on its target.
const keepsSymlinkAnnotation = "keeps-symlink"

// newPathCommand returns a reporting command whose argument is a path inside a
// mount. run receives a client of the mount's site and the path in the namespace.
func newPathCommand(usage, description string, run func(command *cobra.Command, client siteClient, path string) error) *cobra.Command {
	command := &cobra.Command{
		Use: usage, Short: description, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return runAtRootOwner(command, func(client siteClient) error { return run(command, client, "/") })
			}
			if mounted := getMountedCommand(command.Context()); mounted != nil {
				return run(command, wrapMetaClient(mounted.Client.Meta()), mounted.Path)
			}
			located, endpoint, err := openMountPath(command.Context(), arguments[0], command.Annotations[keepsSymlinkAnnotation] == "")
			if err != nil {
				return forwardToMount(command, located, err)
			}
			defer endpoint.Close()
			client := newSiteClient(endpoint, located.Site)
			defer client.meta.Close()
			return run(command, client, located.NamespacePath)
		},
	}
	console.AddJSONFlag(command)
	return command
}

// makePathOptional lets an administrator run a path command on the whole namespace, without a mount.
func makePathOptional(command *cobra.Command) *cobra.Command {
	command.Args = cobra.MaximumNArgs(1)
	console.AddConfigFlag(command)
	return command
}

// runAtRootOwner calls run with an administrator's client of the site that owns the root, and
// so has the latest policy. If that site does not answer, it uses the first that does.
func runAtRootOwner(command *cobra.Command, run func(siteClient) error) error {
	endpoint, err := console.OpenEndpoint(command, "")
	if err != nil {
		return err
	}
	defer endpoint.Close()
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	type answer struct {
		client siteClient
		root   *pb.Inode
		err    error
	}
	sites := endpoint.Config().Sites
	answers := make(chan answer, len(sites))
	for _, site := range sites {
		client := newSiteClient(endpoint, site.ID)
		defer client.meta.Close()
		go func() {
			root, err := client.meta.GetInode(ctx, core.RootInode)
			answers <- answer{client, root, err}
		}()
	}
	var fallback *siteClient
	for range sites {
		switch next := <-answers; {
		case next.err != nil:
			err = errors.Join(err, next.err)
		case core.SiteID(next.root.GetOwnerSite()) == next.client.meta.Site():
			return run(next.client)
		case fallback == nil:
			fallback = &next.client
		}
	}
	if fallback == nil {
		return err
	}
	return run(*fallback)
}

// resolveInode returns the ID of the inode at a namespace path.
func (c siteClient) resolveInode(ctx context.Context, path string) (uint64, error) {
	resolved, err := c.meta.ResolvePath(ctx, path, true)
	if err != nil {
		return 0, err
	}
	return resolved.Inode.GetId(), nil
}

func (c siteClient) getLocationName(location uint32) string {
	return c.cluster.GetLocationName(core.Location(location))
}

// runWithLease calls run with a lease, under which a retried mutation takes effect once.
func (c siteClient) runWithLease(ctx context.Context, run func(*metaclient.Lease) error) error {
	lease, err := c.meta.AcquireLease(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = lease.End(ctx) }() // Otherwise the lease expires.
	return run(lease)
}
