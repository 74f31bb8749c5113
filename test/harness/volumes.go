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
	endpoint, err := c.OpenAdminEndpoint()
	require.NoError(t, err)
	defer endpoint.Close()
	WaitUntil(t, func() error {
		var storedBytes uint64
		for _, process := range c.ListProcesses() {
			if process.Site == site && process.Role == config.RoleVolume && process.State == devcluster.StateRunning {
				node, err := c.Config().FindNode(process.Name)
				probe := monitor.ProbeNode(t.Context(), endpoint, node)
				if err := errors.Join(err, probe.Err); err != nil {
					return err
				}
				storedBytes += probe.Volume.GetStoredBytes()
			}
		}
		return CheckOverhead(storedBytes, files, expected)
	})
}

// CheckOverhead fails unless storedBytes is expected bytes per byte of files, within 1%.
func CheckOverhead(storedBytes uint64, files Contents, expected float64) error {
	logicalBytes := 0.0
	for _, data := range files {
		logicalBytes += float64(len(data))
	}
	if overhead := float64(storedBytes) / logicalBytes; overhead < expected || overhead > 1.01*expected {
		return fmt.Errorf("the volumes store %.3f bytes per byte, expected %.3f to %.3f", overhead, expected, 1.01*expected)
	}
	return nil
}
