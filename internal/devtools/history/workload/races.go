package workload

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// At the start of each racePeriod, all clients of a group attempt the same change.
const racePeriod = 2 * time.Second

// The types of race, which take turns.
const (
	raceExclusiveCreate = iota
	raceMoveFile
	raceMkdir
	raceRenameNoReplace
	raceMoveDirectory
	raceTypeCount
)

// tokenFileName is the file that holds the version of a directory.
const tokenFileName = "token"

// waitForPeriod returns the number of the next period once it starts.
func (c *client) waitForPeriod(ctx context.Context, length time.Duration) (number int, err error) {
	number, _ = c.getPeriod(length)
	number++
	return number, core.Sleep(ctx, time.Until(c.options.StartTime.Add(time.Duration(number)*length)))
}

func formatTokenName(raceNumber int) string { return fmt.Sprint("token-", raceNumber) }

func (c *client) joinRace(ctx context.Context) {
	number, err := c.waitForPeriod(ctx, racePeriod)
	host := c.group[number%len(c.group)]
	if err != nil || !c.isHostReady(host) {
		return
	}
	claim := newOperation(history.KindClaim, host, racesDirectory, fmt.Sprint("claim-", number))
	switch number % raceTypeCount {
	case raceExclusiveCreate:
		claim.Version, claim.Size = c.newVersion(), inlineSize
		c.recordOperation(claim, createExclusively)
	case raceMkdir:
		c.recordOperation(claim, createDirectory)
	case raceRenameNoReplace:
		c.stageAndRename(racesDirectory, content{Size: oneChunkSize}, claim, unix.RENAME_NOREPLACE)
	default:
		move := newOperation(history.KindMove, c.index, racesDirectory, fmt.Sprint("moved-", number))
		move.Source = formatPath(host, racesDirectory, formatTokenName(number))
		c.recordRename(move, 0)
	}
}

// stageToken creates the source of the race after the next, if this client is its host.
func (c *client) stageToken(ctx context.Context) {
	number, err := c.waitForPeriod(ctx, racePeriod)
	number++
	if err != nil || c.group[number%len(c.group)] != c.index {
		return
	}
	stage := newOperation(history.KindStage, c.index, racesDirectory, formatTokenName(number))
	stage.Version = c.newVersion()
	if raceType := number % raceTypeCount; raceType == raceMoveFile || raceType == raceMoveDirectory {
		c.recordOperation(stage, func(c call) error { return createToken(c, raceType == raceMoveDirectory) })
	}
}

// createToken uses a temporary name, so that no client moves an incomplete token.
func createToken(c call, isDirectory bool) error {
	temporaryPath := c.getPath() + ".tmp"
	filePath := temporaryPath
	if isDirectory {
		if err := os.Mkdir(temporaryPath, 0o755); err != nil {
			return err
		}
		filePath = filepath.Join(temporaryPath, tokenFileName)
		c.beginCall()
	}
	if err := c.saveContent(filePath, os.O_TRUNC, content{Version: c.Version, Size: oneChunkSize}); err != nil {
		return err
	}
	c.beginCall()
	return unix.Rename(temporaryPath, c.getPath())
}

func createExclusively(c call) error {
	return c.saveContent(c.getPath(), os.O_EXCL, content{Version: c.Version, Size: c.Size})
}

func createDirectory(c call) error {
	if err := os.Mkdir(c.getPath(), 0o755); err != nil {
		return convertToRefusal(err, unix.EEXIST)
	}
	c.beginCall()
	return syncParent(c.getPath())
}

func (c *client) recordRename(rename history.Operation, flags uint) {
	c.recordOperation(rename, func(c call) error {
		err := os.NewSyscallError("rename", unix.Renameat2(unix.AT_FDCWD, c.getSourcePath(), unix.AT_FDCWD, c.getPath(), flags))
		if flags == unix.RENAME_NOREPLACE {
			return convertToRefusal(err, unix.EEXIST)
		}
		return err
	})
}
