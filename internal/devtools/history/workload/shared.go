package workload

import (
	"io"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const (
	// sharedPeriod is how long a group writes to the shared files of one host.
	sharedPeriod = 5 * time.Second
	// recentPeriodCount periods reach further back than history.VisibilityTimeout.
	recentPeriodCount = 4
	counterName       = "counter"
)

func (c *client) appendEntry() {
	period, host := c.getPeriod(sharedPeriod)
	c.recordSharedWrite(newOperation(history.KindAppend, host, logsDirectory, period), os.O_WRONLY|os.O_APPEND, syncFile, func(c call, file *os.File) error {
		c.beginSave()
		_, err := file.Write(content{Version: c.Version, Size: entrySize}.encode())
		return err
	})
}

// updateCounter replaces a value under a lock. Unlike a number, a unique version shows which update was lost.
func (c *client) updateCounter() {
	_, host := c.getPeriod(sharedPeriod)
	c.recordSharedWrite(newOperation(history.KindUpdate, host, sharedDirectory, counterName), os.O_RDWR, unlockFile, func(c call, file *os.File) error {
		c.beginCall()
		if err := setLock(c, file, unix.LOCK_EX|unix.LOCK_NB, unix.F_WRLCK); err != nil {
			return convertToRefusal(os.NewSyscallError("lock", err), unix.EAGAIN)
		}
		c.beginCall()
		data, err := io.ReadAll(file)
		if err == nil && len(data) > 0 {
			var previous content
			previous, err = decodeContent(data)
			c.Previous = previous.Version
		}
		if err == nil {
			c.beginSave()
			_, err = file.WriteAt(content{Version: c.Version, Size: entrySize}.encode(), 0)
		}
		return err
	})
}

// setLock uses flock, a lock of the whole file or a range lock, as do all clients for the same host.
func setLock(c call, file *os.File, flockOperation int, lockType int16) error {
	switch c.Host % 3 {
	case 0:
		return unix.Flock(int(file.Fd()), flockOperation)
	case 1:
		return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType})
	}
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Len: entrySize})
}

func unlockFile(c call, file *os.File) error {
	return os.NewSyscallError("unlock", setLock(c, file, unix.LOCK_UN, unix.F_UNLCK))
}

func syncFile(_ call, file *os.File) error { return file.Sync() }

// recordSharedWrite saves what write changes by a close or, in half of the calls, by commit.
func (c *client) recordSharedWrite(operation history.Operation, flags int, commit, write fileStep) {
	if !c.isHostReady(operation.Host) {
		return
	}
	c.pathLocks.tryRun(operation.Path, func() {
		operation.Version = c.newVersion()
		if rand.N(2) == 0 {
			c.recordCommit(operation, flags, write, commit)
			return
		}
		c.recordOperation(operation, func(c call) error {
			return c.editFile(c.getPath(), flags, func(file *os.File) error { return write(c, file) })
		})
	})
}

// readSharedFile reads a recent log, counter, shared frame or temporary file.
func (c *client) readSharedFile() {
	period, _ := c.getPeriod(sharedPeriod)
	period = max(0, period-rand.N(recentPeriodCount))
	host := c.group[period%len(c.group)]
	temporaryNumber, _ := c.getPeriod(temporaryPeriod)
	reads := []history.Operation{
		newOperation(history.KindRead, host, logsDirectory, period),
		newOperation(history.KindRead, host, sharedDirectory, counterName),
		newOperation(history.KindRead, host, sharedDirectory, sharedFrameName),
		newTemporaryOperation(history.KindRead, c.chooseHost(), temporaryNumber-rand.N(recentPeriodCount)),
	}
	c.recordRead(reads[rand.N(len(reads))])
}
