package proc

import (
	"math"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/proto/pb"
)

const permissionCapabilities = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER

// ReadCredentials returns the credentials of thread, which sent a request with uid and gid.
// isComplete is false if thread is not visible or has another file system UID.
func ReadCredentials(thread, uid, gid uint32) (credentials *pb.Credentials, isComplete bool) {
	const fileSystemUIDIndex = 3
	status := readFile(thread, "status")
	credentials = &pb.Credentials{Uid: uid, Gids: []uint32{gid}}
	if uids := parseNumberList(status, "Uid"); len(uids) <= fileSystemUIDIndex || uids[fileSystemUIDIndex] != uid {
		return credentials, false
	}
	credentials.Gids = append(parseNumberList(status, "Groups"), gid)
	if capabilities, _ := strconv.ParseUint(findField(status, "CapEff"), 16, 64); capabilities&permissionCapabilities != 0 {
		credentials.PrivilegedUids = readMappedUIDs(thread)
	}
	return credentials, true
}

// readMappedUIDs returns the UIDs of the user namespace of thread. Its capabilities apply only to their files.
func readMappedUIDs(thread uint32) (ranges []*pb.UidRange) {
	uidMap := readFile(thread, "uid_map")
	if uidMap == readFile(Self, "uid_map") {
		return []*pb.UidRange{{Count: math.MaxUint32}}
	}
	for line := range strings.Lines(uidMap) {
		if fields := strings.Fields(line); len(fields) == 3 {
			ranges = append(ranges, &pb.UidRange{First: parseNumber(fields[1]), Count: parseNumber(fields[2])})
		}
	}
	return ranges
}

// ReadFileSystemIDs returns the UID and GID by which the kernel checks the file permissions of thread.
func ReadFileSystemIDs(thread uint32) (uid, gid uint32, isKnown bool) {
	const uidIndex, gidIndex = 3, 8 // The lines "Uid:" and "Gid:" each end with that ID, after three others.
	_, rest, _ := strings.Cut(readFile(thread, "status"), "\nUid:")
	fields := strings.Fields(rest)
	if len(fields) <= gidIndex {
		return 0, 0, false
	}
	return parseNumber(fields[uidIndex]), parseNumber(fields[gidIndex]), true
}
