package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/deploy"
)

func init() { registerCommand(newInitCommand) }

type initializedNode struct {
	Name              string `json:"name"`
	Machine           string `json:"machine"`
	Unit              string `json:"unit"`
	Bundle            string `json:"bundle"`
	CertificateIssued bool   `json:"certificate_issued"`
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster's configuration, certificates and per-machine bundles",
		Long: "With --site, write a new configuration file. Then, with or without it, validate the file, create the certificate\n" +
			"authority unless it exists, and issue a certificate to each node that has none. Run it again after adding nodes.",
		Example: "  shotfs init --config studio/shotfs.yaml --site lon=lon1,lon2,lon3 --site van=van1,van2,van3 --bucket https://s3.example.com/frames",
		Args:    cobra.NoArgs,
	}
	console.AddConfigFlag(command)
	console.AddJSONFlag(command)
	var plan deploy.Plan
	command.Flags().StringArrayVar(&plan.Sites, "site", nil, "a site and its machines, as `NAME=HOST,HOST,...`; repeatable")
	command.Flags().StringVar(&plan.BucketURL, "bucket", "", "an existing S3 bucket, as a `URL`: https://HOST/BUCKET")
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, err := console.GetConfigPath(command)
		if err == nil && (len(plan.Sites) > 0 || plan.BucketURL != "") {
			err = plan.WriteConfig(path)
		}
		if err != nil {
			return err
		}
		cluster, err := config.Load(path)
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: pass --site to create it", err)
		} else if err != nil {
			return err
		}
		return initializeNodes(command, cluster)
	}
	return command
}

func initializeNodes(command *cobra.Command, cluster *config.Cluster) error {
	issuedNames, err := pki.IssueMissing(cluster)
	if err != nil {
		return err
	}
	var report struct {
		Nodes []initializedNode `json:"nodes"`
	}
	for _, site := range cluster.Sites {
		for _, node := range site.Nodes {
			bundle, err := deploy.WriteBundle(cluster, node.Name)
			if err != nil {
				return err
			}
			unit := fmt.Sprintf("shotfs-%s@%s", node.Role, node.Name)
			report.Nodes = append(report.Nodes, initializedNode{node.Name, node.Machine, unit, bundle, slices.Contains(issuedNames, node.Name)})
		}
	}
	return console.PrintReport(command, report, func(output io.Writer) {
		fmt.Fprintln(output, "MACHINE\tSYSTEMD UNIT\tBUNDLE")
		for _, node := range report.Nodes {
			fmt.Fprintf(output, "%s\t%s\t%s\n", console.EscapeText(node.Machine), node.Unit, console.EscapeText(node.Bundle))
		}
		fmt.Fprintf(output, "\nThe configuration is valid. Certificates issued: %d.\n", len(issuedNames))
		if cluster.Bucket != nil {
			if _, err := cluster.Bucket.LoadCredentials(); err != nil {
				fmt.Fprintf(output, "Before starting volumes, set the bucket's keys: %s.\n", console.EscapeText(err.Error()))
			}
		}
		fmt.Fprintln(output, "Copy each bundle, then start the units: rsync -rLpog --chown=shotfs:shotfs BUNDLE/ root@MACHINE:/etc/shotfs/")
	})
}
