package main

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/moby/sys/mountinfo"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	filerService = iota
	filerGRPCService
)

// seaweedRoot is the replicated directory.
const seaweedRoot = "/studio"

// A new master refuses to create volumes for its first 10 s.
const seaweedWarmUp = 15 * time.Second

// seaweedPortFlags is indexed by service.
var seaweedPortFlags = []string{"filer.port", "filer.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc"}

// startSeaweedFS runs a server and a mount per site. Sites synchronize through the
// first one, because filer.sync forwards changes and a mesh would repeat each of them.
func startSeaweedFS(ctx context.Context, bed *testbed) error {
	for _, site := range bed.sites {
		arguments := []string{
			"server", "-filer", "-dir=.", "-ip=" + bed.host, "-master.peers=none", "-master.telemetry=false",
			"-volume.max=100", "-filer.localSocket=" + bed.getPath(site, "filer.sock"),
		}
		for service, flag := range seaweedPortFlags {
			arguments = append(arguments, "-"+flag+"="+bed.getPort(site, service))
		}
		if err := bed.startProcess(ctx, site, "weed", arguments...); err != nil {
			return err
		}
	}
	if err := core.Sleep(ctx, seaweedWarmUp); err != nil {
		return err
	}
	for _, site := range bed.sites {
		err := mountSeaweedFS(ctx, bed, site)
		if hub := bed.sites[0]; err == nil && site != hub {
			err = errors.Join(startFilerSync(ctx, bed, hub, site), startFilerSync(ctx, bed, site, hub))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func getFilerAddress(bed *testbed, site string) string {
	return bed.getAddress(site, filerService) + "." + bed.getPort(site, filerGRPCService)
}

func mountSeaweedFS(ctx context.Context, bed *testbed, site string) error {
	err := waitUntil(ctx, "the filer of "+site, func() bool {
		connection, err := net.Dial("tcp", bed.getAddress(site, filerService))
		return err == nil && connection.Close() == nil
	})
	if err != nil {
		return err
	}
	mountPoint := bed.getPath(site, sharedDirectory)
	err = bed.startProcess(ctx, site, "weed", "mount", "-filer="+getFilerAddress(bed, site), "-dir="+mountPoint,
		"-filer.path="+seaweedRoot, "-cacheDir="+bed.getPath(site, ""), "-cacheCapacityMB=2048", "-localSocket="+bed.getPath(site, "mount.sock"))
	if err != nil {
		return err
	}
	err = waitUntil(ctx, "the mount of "+site, func() bool {
		isMounted, _ := mountinfo.Mounted(mountPoint)
		return isMounted
	})
	if err != nil {
		return err
	}
	// The first write creates the site's volumes.
	return os.WriteFile(filepath.Join(mountPoint, "warm-up-"+site), make([]byte, 1<<20), 0o644)
}

// startFilerSync runs at destination, so that only the change feed and the bytes cross the link.
func startFilerSync(ctx context.Context, bed *testbed, source, destination string) error {
	httpPort, httpError := bed.forwardPort(destination, source, filerService)
	grpcPort, grpcError := bed.forwardPort(destination, source, filerGRPCService)
	if err := errors.Join(httpError, grpcError); err != nil {
		return err
	}
	return bed.startProcess(ctx, destination, "weed", "filer.sync", "-isActivePassive", "-concurrency=256", "-a.path="+seaweedRoot, "-b.path="+seaweedRoot,
		"-a="+bed.host+":"+httpPort+"."+grpcPort, "-a.filerProxy", "-b="+getFilerAddress(bed, destination))
}
