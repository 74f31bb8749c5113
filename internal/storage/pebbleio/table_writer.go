package pebbleio

import (
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// NewTableWriter returns a writer that passes each block to output as soon as it is complete.
// The calls of output do not overlap, but may come from another goroutine until Close returns.
func NewTableWriter(output io.Writer, options sstable.WriterOptions) *sstable.Writer {
	return sstable.NewWriter(streamWritable{output}, options)
}

type streamWritable struct{ output io.Writer }

func (w streamWritable) Write(data []byte) error {
	_, err := w.output.Write(data)
	return err
}

func (streamWritable) Finish() error { return nil }

func (streamWritable) Abort() {}
