package pipeline

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/changefeed"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestChangesAndLoadNameTheirUserAndMachine(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	root, artist := newUserShell(t, cluster, "lon", 0), newUserShell(t, cluster, "van", artistID)
	machine, err := os.Hostname()
	require.NoError(t, err)
	root.runScript(t, "mkdir -m 777 show show/shot; echo first > show/shot/frame; chmod 666 show/shot/frame")
	cluster.Run(t, "sync", cluster.GetPath("van"))

	readLine := startCommand(t, cluster.NewCommand(t, "watch", cluster.GetPath("lon", "show"), "--json"))
	require.Contains(t, string(readLine()), "checkpoint")
	artist.runScript(t, "cd show/shot; echo second > frame; mkdir d; ln frame d/link; mv d/link d/moved; rm d/moved; shotfs restore frame")
	for eventCount := 0; eventCount < 6; {
		var event changefeed.Event
		require.NoError(t, json.Unmarshal(readLine(), &event))
		if event.Type != changefeed.Checkpoint {
			require.Equal(t, []any{new(uint32(artistID)), machine}, []any{event.UID, event.Machine}, "%s %s", event.Type, event.Path)
			eventCount++
		}
	}
	versions := cluster.Run(t, "versions", cluster.GetPath("lon", "show/shot/frame"))
	require.Regexp(t, fmt.Sprintf("version 2 .* saved at van by %d on %s\nversion 1 .* saved at lon by root on %[2]s\n", artistID, machine), versions)

	var status struct{ Usage monitor.NamespaceUsage }
	cluster.RunJSON(t, &status, "status")
	require.Equal(t, []monitor.Usage{{FileCount: 4, Size: 6}, {FileCount: 2, Size: 7}}, []monitor.Usage{status.Usage.Current, status.Usage.Retained})

	harness.WaitUntil(t, func() error {
		artist.runScript(t, "head -c 200K /dev/urandom > show/shot/frame")
		var load monitor.Load
		cluster.RunJSON(t, &load, "top", "--depth", "1")
		for index, name := range []string{strconv.Itoa(artistID), machine + " at van", "/show"} {
			if !slices.ContainsFunc(load.ListGroups()[index].Sources, func(source monitor.NamedLoad) bool {
				return source.GetLabel() == name && source.Operations > 0 && source.WrittenBytes > 0 && source.WANSentBytes > 0
			}) {
				return fmt.Errorf("top reports %+v, expected operations, written bytes and WAN bytes of %s", load, name)
			}
		}
		return nil
	})
}
