package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/deploy"
)

func init() { registerCommand(newCertCommand) }

func newCertCommand() *cobra.Command {
	command := console.NewGroupCommand("cert", "Issue, renew, list and revoke certificates", newCertIssueCommand(), newCertListCommand(), newCertRevokeCommand())
	console.AddConfigFlag(command)
	console.AddJSONFlag(command)
	return command
}

func openAuthority(command *cobra.Command) (*config.Cluster, *pki.Authority, error) {
	cluster, err := console.LoadConfig(command)
	if err != nil {
		return nil, nil, err
	}
	authority, err := pki.OpenAuthority(cluster.CertificateDirectory)
	return cluster, authority, err
}

// identityFlags are the flags of `cert issue` that describe the holder.
type identityFlags struct {
	role, site, subtree  string
	readOnly, rootSquash bool
}

// resolveIdentity takes a node's identity from the configuration. Any other comes
// from the flags or, without flags, from the previous certificate of that name.
func (f identityFlags) resolveIdentity(cluster *config.Cluster, authority *pki.Authority, name string) (pki.Identity, error) {
	name, err := config.NormalizeName(name)
	if err != nil {
		return pki.Identity{}, err
	}
	hasFlags := f != identityFlags{}
	node, nodeErr := cluster.FindNode(name)
	switch {
	case nodeErr == nil && hasFlags:
		return pki.Identity{}, core.Errorf(core.KindInvalid, "%s is a node: the configuration sets its role and site, so omit the flags", name)
	case nodeErr == nil:
		return pki.GetNodeIdentity(node), nil
	case !hasFlags:
		identity, err := authority.FindIdentity(name)
		if err != nil {
			return pki.Identity{}, fmt.Errorf("%w: pass --site for a new mount, or --role admin", err)
		}
		return identity, nil
	}
	identity := pki.Identity{Name: name, Role: config.RoleMount, Subtree: strings.TrimRight(f.subtree, "/"), ReadOnly: f.readOnly, RootSquash: f.rootSquash}
	if f.role != "" {
		identity.Role = config.Role(strings.ToLower(f.role))
	}
	if f.site == "" {
		return identity, nil
	}
	site, err := cluster.FindSite(f.site)
	identity.Site = site.ID
	return identity, err
}

func newCertIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue NAME",
		Short: "Issue a certificate, or renew it",
		Example: "  shotfs cert issue lon-farm --site lon --subtree /shows/kestrel\n" +
			"  shotfs cert issue alice --role admin\n" +
			"  shotfs cert issue lon-farm    # renews, with the same role and restrictions",
		Args: cobra.ExactArgs(1),
	}
	var flags identityFlags
	command.Flags().StringVar(&flags.role, "role", "", "`ROLE`: mount (the default) or admin")
	command.Flags().StringVar(&flags.site, "site", "", "the mount's `SITE`")
	command.Flags().StringVar(&flags.subtree, "subtree", "", "confine the mount to this absolute `PATH`")
	command.Flags().BoolVar(&flags.readOnly, "read-only", false, "refuse every change by the mount")
	command.Flags().BoolVar(&flags.rootSquash, "root-squash", false, "make the mount treat root as the user nobody")
	validity := config.Duration(pki.DefaultValidity)
	command.Flags().Var(&validity, "validity", "time until the certificate expires")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, authority, err := openAuthority(command)
		if err != nil {
			return err
		}
		identity, err := flags.resolveIdentity(cluster, authority, arguments[0])
		if err != nil {
			return err
		}
		if err := authority.Issue(identity, time.Duration(validity)); err != nil {
			return err
		}
		bundle, err := deploy.WriteBundle(cluster, identity.Name)
		if err != nil {
			return err
		}
		report := map[string]string{"certificate": pki.GetCertificatePath(cluster.CertificateDirectory, identity.Name), "bundle": bundle}
		return console.PrintReport(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "Issued the %s certificate %s, valid for %s.\nIts bundle is %s.\n", identity.Role, identity.Name, validity, console.EscapeText(bundle))
		})
	}
	return command
}

func newCertRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke every certificate issued so far under a name",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, authority, err := openAuthority(command)
			if err != nil {
				return err
			}
			if err := authority.Revoke(arguments[0]); err != nil {
				return err
			}
			path := filepath.Join(cluster.CertificateDirectory, pki.RevocationListFileName)
			return console.PrintReport(command, map[string]string{"revocation_list": path}, func(output io.Writer) {
				fmt.Fprintf(output, "Updated %s. Each node enforces the revocation once it has this file.\n", console.EscapeText(path))
			})
		},
	}
}
