package stripereader

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// extent is the bytes from start to end of the fragment at index.
type extent struct{ index, start, end int }

func (e extent) contains(other extent) bool {
	return e.index == other.index && e.start <= other.start && e.end >= other.end
}

// computeRow returns the shortest range within a fragment that includes those of all parts, which must not be empty.
func computeRow(parts []extent) (start, end int) {
	start, end = parts[0].start, parts[0].end
	for _, part := range parts {
		start, end = min(start, part.start), max(end, part.end)
	}
	return start, end
}

type readState int

const (
	statePending readState = iota
	stateSucceeded
	stateFailed
)

type answer struct {
	table    core.ChecksumTable
	err      error
	duration time.Duration
}

// fragmentRead is one request. Its stream sets answer, and writes to data until then. The other fields are the gather's.
type fragmentRead struct {
	extent
	peer      *peers.Peer
	data      []byte
	buffer    *core.Buffer // Nil if data is the extent's part of gather.result.
	startTime time.Time
	answer    atomic.Pointer[answer]

	state              readState
	isLate, wasLagging bool
}

func (r *fragmentRead) hasSucceeded() bool { return r.state == stateSucceeded }

func (r *fragmentRead) maySucceed() bool {
	return r.hasSucceeded() || r.state == statePending && !r.peer.IsSuspected()
}

// isReliable reports whether r needs no substitute.
func (r *fragmentRead) isReliable() bool {
	return r.hasSucceeded() || !r.isLate && !r.wasLagging && r.maySucceed()
}

func (r *fragmentRead) getBytes(e extent) []byte { return r.data[e.start-r.start : e.end-r.start] }

// gather is one call of ReadRange.
type gather struct {
	Range
	Sources

	reader          *Reader
	requestFragment StartFunction
	description     *pb.Chunk
	fragmentLength  int
	parts           []extent // Of the range, in order. The last includes the stripe's padding, so that it can serve in a row.
	result          *core.Buffer
	reads           []*fragmentRead
	alternates      map[int][]*peers.Peer // The results of ListAlternates.
	answered        chan struct{}
}

func newGather(reader *Reader, byteRange Range, sources Sources, requestFragment StartFunction) *gather {
	chunk := byteRange.Chunk
	g := &gather{
		Range: byteRange, Sources: sources, reader: reader, requestFragment: requestFragment, answered: make(chan struct{}, 1), alternates: map[int][]*peers.Peer{},
		description:    &pb.Chunk{Id: chunk.GetId(), Length: chunk.GetLength(), Checksum: chunk.GetChecksum()},
		fragmentLength: sources.Layout.GetFragmentLength(int(chunk.GetLength())),
	}
	end := g.Offset + g.Length
	if end == int(chunk.GetLength()) {
		end = g.fragmentLength * g.Layout.GetRequiredCount()
	}
	for index := g.Offset / g.fragmentLength; index*g.fragmentLength < end; index++ {
		g.parts = append(g.parts, extent{index, max(g.Offset-index*g.fragmentLength, 0), min(end-index*g.fragmentLength, g.fragmentLength)})
	}
	g.result = core.AcquireBuffer(end - g.Offset)
	return g
}

// releaseBuffers leaves the memory of pending reads to their streams.
func (g *gather) releaseBuffers() {
	g.result.Release()
	for _, read := range g.reads {
		read.buffer.Release()
	}
}

// getDestination returns the bytes of part in a buffer for the whole range.
func (g *gather) getDestination(buffer *core.Buffer, part extent) []byte {
	return buffer.Data[part.index*g.fragmentLength+part.start-g.Offset:][:part.end-part.start]
}

// findRead returns a read of all of e that satisfies condition, or nil.
func (g *gather) findRead(e extent, condition func(*fragmentRead) bool) *fragmentRead {
	for _, read := range g.reads {
		if read.contains(e) && condition(read) {
			return read
		}
	}
	return nil
}

// listGaps returns the parts for which no read satisfies condition, and the same for their row in every fragment.
func (g *gather) listGaps(condition func(*fragmentRead) bool) (parts, row []extent) {
	isCovered := func(e extent) bool { return g.findRead(e, condition) != nil }
	if parts = slices.DeleteFunc(slices.Clone(g.parts), isCovered); len(parts) == 0 {
		return nil, nil
	}
	start, end := computeRow(parts)
	for index := range g.Layout.GetWidth() {
		row = append(row, extent{index, start, end})
	}
	return parts, slices.DeleteFunc(row, isCovered)
}

// isRestorable reports whether the reads that satisfy condition suffice for the range.
func (g *gather) isRestorable(condition func(*fragmentRead) bool) bool {
	_, row := g.listGaps(condition)
	return len(row) <= int(g.Layout.ParityCount)
}

// startRead lets a part arrive in its final position, unless another read that has not failed writes there.
func (g *gather) startRead(peer *peers.Peer, e extent) {
	read, memory := &fragmentRead{extent: e, peer: peer, startTime: time.Now(), wasLagging: peer.IsLagging()}, g.result
	writesResult := func(other *fragmentRead) bool { return other.buffer == nil && other.state != stateFailed }
	if slices.Contains(g.parts, e) && !read.wasLagging && g.findRead(e, writesResult) == nil {
		read.data = g.getDestination(g.result, e)
	} else {
		memory = core.AcquireBuffer(e.end - e.start)
		read.data, read.buffer = memory.Data, memory
	}
	g.reads = append(g.reads, read)
	request := &pb.FragmentReadRequest{
		Chunk: g.description, Fragment: g.Layout.GetFragment(e.index).Pack(), Offset: uint32(e.start), Length: uint32(e.end - e.start),
		AllowedLocations: uint64(g.Allowed), TrafficClass: g.Class,
	}
	answered := g.answered
	g.requestFragment(peer.Node, fragmentstream.Read{Request: request, Destination: read.data, Buffer: memory, Report: func(table core.ChecksumTable, err error) {
		read.answer.Store(&answer{table, err, time.Since(read.startTime)})
		select {
		case answered <- struct{}{}:
		default:
		}
	}})
}

// collectAnswers updates the state of each read. It returns an error that no other volume would avoid.
func (g *gather) collectAnswers() error {
	for _, read := range g.reads {
		received := read.answer.Load()
		if received == nil || read.state != statePending {
			continue
		}
		read.state = stateFailed
		switch kind := core.GetKind(received.err); {
		case received.err == nil:
			read.state = stateSucceeded
			if !read.isLate && !read.wasLagging {
				g.reader.tolerance.RecordAnswer(read.peer.Monitor, false)
				g.reader.recordDuration(received.duration)
			}
		case kind == core.KindWouldBlock, kind == core.KindPermission:
			return received.err
		case kind == core.KindUnavailable:
			read.peer.StartProbe()
		}
	}
	return nil
}

// markLateReads marks none while more are overdue than parity could replace. The delay is then probably this machine's own, or its link's.
// Overdue answers of the last checkInterval count too, because the answers after a common delay arrive one by one.
func (g *gather) markLateReads() {
	var overdue []*fragmentRead
	answeredCount := 0
	lateDuration := g.reader.tolerance.GetLateDuration(time.Duration(g.reader.typicalDuration.Load()))
	for _, read := range g.reads {
		received, age, isUnmarked := read.answer.Load(), time.Since(read.startTime), !read.isLate && !read.wasLagging
		switch {
		case received == nil && age > lateDuration:
			read.peer.StartProbe()
			if isUnmarked {
				overdue = append(overdue, read)
			}
		case received != nil && isUnmarked && received.duration > lateDuration && age-received.duration < checkInterval:
			answeredCount++
		}
	}
	if len(overdue)+answeredCount > int(g.Layout.ParityCount) {
		return
	}
	for _, read := range overdue {
		read.isLate = true
		g.reader.tolerance.RecordAnswer(read.peer.Monitor, true)
	}
}

// assembleRange requires the reads that have succeeded to suffice.
func (g *gather) assembleRange() (core.Blocks, error) {
	output := g.result
	if slices.ContainsFunc(g.reads, func(read *fragmentRead) bool { return read.buffer == nil && read.state == statePending }) {
		output = core.AcquireBuffer(len(g.result.Data)) // A stream may still write to the first.
	} else {
		output.Retain()
	}
	blocks := core.Blocks{Data: output.Data[:g.Length], Buffer: output}
	for _, part := range g.parts {
		if read := g.findRead(part, (*fragmentRead).hasSucceeded); read != nil && (read.buffer != nil || output != g.result) {
			copy(g.getDestination(output, part), read.getBytes(part))
		}
	}
	blocks.Table = g.reads[slices.IndexFunc(g.reads, (*fragmentRead).hasSucceeded)].answer.Load().table
	err := g.reconstructParts(output)
	if err == nil {
		err = blocks.Verify(g.Chunk, g.Offset, g.Length)
	}
	if err != nil {
		output.Release()
		return core.Blocks{}, err
	}
	return blocks, nil
}

// reconstructParts writes to output the parts that no read has returned.
func (g *gather) reconstructParts(output *core.Buffer) error {
	parts, _ := g.listGaps((*fragmentRead).hasSucceeded)
	if len(parts) == 0 {
		return nil
	}
	start, end := computeRow(parts)
	row, isRequired := make([][]byte, g.Layout.GetWidth()), make([]bool, g.Layout.GetWidth())
	for index := range row {
		if read := g.findRead(extent{index, start, end}, (*fragmentRead).hasSucceeded); read != nil {
			row[index] = read.getBytes(extent{index, start, end})
		}
	}
	for _, part := range parts {
		scratch := core.AcquireBuffer(end - start)
		defer scratch.Release()
		row[part.index], isRequired[part.index] = scratch.Data[:0], true
	}
	if err := g.Layout.RestoreRow(row, isRequired); err != nil {
		return err
	}
	for _, part := range parts {
		copy(g.getDestination(output, part), row[part.index][part.start-start:])
	}
	reconstructedParts.Add(float64(len(parts)))
	return nil
}
