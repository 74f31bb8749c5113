package harness

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

// WaitForOverhead waits until the running volumes of site store expected bytes per byte of files, within 1%.
func (c *Cluster) WaitForOverhead(t testing.TB, site string, files Contents, expected float64) {
	t.Helper()
	c.WaitForOverheadRange(t, site, files, expected, 1.01*expected)
}

// WaitForOverheadRange waits until the running volumes of site store from minimum to maximum bytes for each byte of files.
func (c *Cluster) WaitForOverheadRange(t testing.TB, site string, files Contents, minimum, maximum float64) {
	t.Helper()
	endpoint, err := c.OpenAdminEndpoint()
	require.NoError(t, err)
	defer endpoint.Close()
	logicalBytes := 0.0
	for _, data := range files {
		logicalBytes += float64(len(data))
	}
	WaitUntil(t, func() error {
		overhead := 0.0
		for _, process := range c.ListProcesses() {
			if process.Site == site && process.Role == config.RoleVolume && process.State == devcluster.StateRunning {
				node, err := c.Config().FindNode(process.Name)
				probe := monitor.ProbeNode(t.Context(), endpoint, node)
				if err := errors.Join(err, probe.Err); err != nil {
					return err
				}
				overhead += float64(probe.Volume.GetStoredBytes()) / logicalBytes
			}
		}
		if overhead < minimum || overhead > maximum {
			return fmt.Errorf("%s stores %.3f bytes per byte, expected %.3f to %.3f", site, overhead, minimum, maximum)
		}
		return nil
	})
}
