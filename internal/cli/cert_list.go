package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

type certificateReport struct {
	Name       string      `json:"name"`
	Role       config.Role `json:"role"`
	Site       string      `json:"site,omitempty"`
	Subtree    string      `json:"subtree,omitempty"`
	ReadOnly   bool        `json:"read_only"`
	RootSquash bool        `json:"root_squash"`
	Expiry     time.Time   `json:"expiry"`
	State      string      `json:"state"`
}

func getCertificateState(certificate pki.IssuedCertificate) string {
	switch {
	case certificate.IsRevoked:
		return "revoked"
	case time.Now().After(certificate.Expiry):
		return "expired"
	case certificate.IsRenewed:
		return "valid, renewed"
	}
	return "valid"
}

func newCertListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List every issued certificate with its expiry", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, authority, err := openAuthority(command)
		if err != nil {
			return err
		}
		certificates, err := authority.ListCertificates()
		if err != nil {
			return err
		}
		reports := make([]certificateReport, len(certificates))
		for index, issued := range certificates {
			reports[index] = certificateReport{
				Name: issued.Name, Role: issued.Role, Subtree: issued.Subtree, ReadOnly: issued.ReadOnly, RootSquash: issued.RootSquash,
				Expiry: issued.Expiry, State: getCertificateState(issued),
			}
			if issued.Site != 0 {
				reports[index].Site = cluster.GetLocationName(issued.Site.Location())
			}
		}
		return console.PrintReport(command, reports, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tROLE\tSITE\tEXPIRES\tSTATE\tREAD-ONLY\tROOT SQUASH\tSUBTREE")
			for _, report := range reports {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%t\t%t\t%s\n",
					report.Name, report.Role, report.Site, report.Expiry.Format(time.RFC3339), report.State, report.ReadOnly, report.RootSquash, console.EscapeText(report.Subtree))
			}
		})
	}
	return command
}
