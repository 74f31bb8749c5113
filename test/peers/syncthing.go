package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"strings"
	"text/template"
)

// syncthingConfig is tuned for latency. It turns off everything that would leave the machine.
var syncthingConfig = template.Must(template.New("").Parse(`<configuration version="51">
<folder id="studio" path="{{html .Path}}" rescanIntervalS="3600" fsWatcherEnabled="true" fsWatcherDelayS="0.1" fsWatcherTimeoutS="0.5">
  {{range $id, $_ := .Addresses}}<device id="{{$id}}"/>{{end}}
  <pullerDelayS>0</pullerDelayS><pullerPauseS>1</pullerPauseS><copiers>16</copiers><hashers>8</hashers>
  <pullerMaxPendingKiB>262144</pullerMaxPendingKiB><maxConcurrentWrites>64</maxConcurrentWrites>
  <disableFsync>true</disableFsync><caseSensitiveFS>true</caseSensitiveFS>
</folder>
{{range $id, $address := .Addresses}}<device id="{{$id}}"><address>tcp://{{$address}}</address></device>{{end}}
<gui enabled="false"/>
<options>
  <listenAddress>tcp://{{.ListenAddress}}</listenAddress><reconnectionIntervalS>5</reconnectionIntervalS>
  <globalAnnounceEnabled>false</globalAnnounceEnabled><localAnnounceEnabled>false</localAnnounceEnabled>
  <relaysEnabled>false</relaysEnabled><natEnabled>false</natEnabled><stunKeepaliveStartS>0</stunKeepaliveStartS>
  <urAccepted>-1</urAccepted><crashReportingEnabled>false</crashReportingEnabled><autoUpgradeIntervalH>0</autoUpgradeIntervalH>
  <setLowPriority>false</setLowPriority>
</options>
</configuration>`))

// startSyncthing runs one device per site, in a full mesh.
func startSyncthing(ctx context.Context, bed *testbed) error {
	deviceIDs := map[string]string{}
	for _, site := range bed.sites {
		homeFlag := "--home=" + bed.getPath(site, "")
		if err := exec.CommandContext(ctx, "syncthing", "generate", homeFlag, "--no-port-probing").Run(); err != nil {
			return err
		}
		output, err := exec.CommandContext(ctx, "syncthing", "device-id", homeFlag).Output()
		if err != nil {
			return err
		}
		deviceIDs[site] = strings.TrimSpace(string(output))
	}
	for _, site := range bed.sites {
		if err := writeSyncthingConfig(bed, site, deviceIDs); err != nil {
			return err
		}
		// STMONITORED prevents the child process that would outlive a kill of this one.
		err := bed.startProcess(ctx, site, "env", "STMONITORED=1", "syncthing", "serve", "--home="+bed.getPath(site, ""), "--no-browser", "--no-upgrade")
		if err != nil {
			return err
		}
	}
	return nil
}

func writeSyncthingConfig(bed *testbed, site string, deviceIDs map[string]string) error {
	addresses := map[string]string{}
	for otherSite, deviceID := range deviceIDs {
		port, err := bed.forwardPort(site, otherSite, 0)
		if err != nil {
			return err
		}
		addresses[deviceID] = bed.host + ":" + port
	}
	var content bytes.Buffer
	values := map[string]any{"Path": bed.getPath(site, sharedDirectory), "ListenAddress": bed.getAddress(site, 0), "Addresses": addresses}
	if err := syncthingConfig.Execute(&content, values); err != nil {
		return err
	}
	return os.WriteFile(bed.getPath(site, "config.xml"), content.Bytes(), 0o600)
}
