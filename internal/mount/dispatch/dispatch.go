// Package dispatch reads the requests of a FUSE connection, and passes them to go-fuse's ProtocolServer.
//
// go-fuse's own loop always keeps a thread blocked in read, so each request wakes one, which costs more than a small WRITE does.
// This loop does the same, except in a stream of short requests: one thread then serves them all, and polls between them.
// See journal/write-calls.md.
package dispatch

import (
	"runtime"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// maxReaderCount is how many threads can wait in read at once.
	maxReaderCount = 17
	// checkInterval is how long a short request must block before another thread reads the next. Twice as much can pass.
	checkInterval = 2 * time.Millisecond
	// retryInterval repeats a failed read, and an interruption, which has no effect before the handler has started.
	retryInterval = 100 * time.Millisecond
)

// Options describe a connection whose INIT server has answered.
type Options struct {
	Descriptor int          // Of /dev/fuse.
	Server     *fuse.Server // It remains in use for notifications. Its Serve must not be called.
	FileSystem fuse.RawFileSystem
	Mount      *fuse.MountOptions // Those of Server.
	// IsShortWrite reports whether a WRITE is unlikely to block, and likely to be followed by another at once.
	IsShortWrite func(*fuse.WriteIn) bool
}

type dispatcher struct {
	Options
	protocol     *fuse.ProtocolServer
	inputBuffers sync.Pool // Of *[]byte.
	workers      sync.WaitGroup
	poller       poller
	readerLimit  int

	mutex       sync.Mutex
	readerCount int // The workers that wait for a request, or are about to.
	readCount   uint64
	hasWaited   bool // A reader has found no request since the last check.
	isChecking  bool
	inProgress  map[uint64]struct{} // The IDs of requests.
}

// Serve returns once the connection has ended, and all its requests have.
func Serve(options Options) {
	d := &dispatcher{
		Options: options, protocol: fuse.NewProtocolServer(options.FileSystem, options.Mount),
		readerLimit: min(max(runtime.GOMAXPROCS(0), 2)+1, maxReaderCount), inProgress: map[uint64]struct{}{},
	}
	d.inputBuffers.New = func() any { return new(make([]byte, options.Mount.MaxWrite+smallMessageSize)) }
	sendMessage(d.protocol, options.Server.KernelSettings()) // It determines the layout of later requests.
	d.mutex.Lock()
	d.addReaderLocked()
	d.mutex.Unlock()
	d.workers.Wait()
	options.FileSystem.OnUnmount()
}

func (d *dispatcher) addReaderLocked() {
	d.readerCount++
	d.workers.Go(d.runWorker)
}

func (d *dispatcher) runWorker() {
	w := &worker{dispatcher: d}
	for isShort := false; ; {
		hasWaited := !isShort || d.poller.waitForRequest(d.Descriptor)
		request := w.readRequest()
		if request == nil {
			d.interruptRequests()
			return
		}
		header := *getHeader(request)
		isShort = header.Opcode == opcodeWrite && d.IsShortWrite(castMessage[fuse.WriteIn](request))
		d.startRequest(header, isShort, hasWaited)
		w.answerRequest(request)
		if !d.finishRequest(header.Unique, isShort) {
			return
		}
	}
}

// startRequest ensures that a later request is read, even if this one blocks.
func (d *dispatcher) startRequest(header fuse.InHeader, isShort, hasWaited bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.inProgress[header.Unique] = struct{}{}
	d.readerCount--
	d.readCount++
	d.hasWaited = d.hasWaited || hasWaited
	switch {
	case d.readerCount > 0:
	case header.Opcode == opcodeForget || header.Opcode == opcodeBatchForget: // They have no reply, so only this slows their sender.
	case !isShort:
		d.addReaderLocked()
	case !d.isChecking:
		d.isChecking = true
		d.workers.Go(d.checkReaders)
	}
}

// finishRequest reports whether the worker reads another request. The kernel would wake any other reader for the next of a stream.
func (d *dispatcher) finishRequest(id uint64, isShort bool) (continues bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.inProgress, id)
	if continues = d.readerCount == 0 || !isShort && d.readerCount < d.readerLimit; continues {
		d.readerCount++
	}
	return continues
}

// checkReaders adds a reader for each checkInterval in which all workers were blocked or busy. It returns once they are idle.
func (d *dispatcher) checkReaders() {
	for isChecking := true; isChecking; {
		d.mutex.Lock()
		previousCount := d.readCount
		d.hasWaited = false
		d.mutex.Unlock()
		time.Sleep(checkInterval)
		d.mutex.Lock()
		if d.readerCount == 0 && !d.hasWaited {
			d.addReaderLocked()
		}
		isChecking = d.readCount != previousCount
		d.isChecking = isChecking
		d.mutex.Unlock()
	}
}

// interruptRequests follows the end of the connection. The worker stays in readerCount, so that no other replaces it.
func (d *dispatcher) interruptRequests() {
	for {
		d.mutex.Lock()
		remainingCount := len(d.inProgress)
		for id := range d.inProgress {
			sendMessage(d.protocol, &fuse.InterruptIn{InHeader: fuse.InHeader{Opcode: opcodeInterrupt}, Unique: id})
		}
		d.mutex.Unlock()
		if remainingCount == 0 {
			return
		}
		time.Sleep(retryInterval)
	}
}
