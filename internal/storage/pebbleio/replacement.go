package pebbleio

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Format is explicit so that a library upgrade never changes the stored format.
const Format = pebble.FormatTableFormatV6

// RangeReplacement replaces every key from Start up to but excluding End with the pairs of Table.
type RangeReplacement struct {
	Start, End []byte
	Table      []byte // A sorted table. Empty if the range has no pair.
}

// Validate fails if the table is damaged, has a newer format, or has a key outside the range.
func (r *RangeReplacement) Validate() (err error) {
	if bytes.Compare(r.Start, r.End) >= 0 {
		return fmt.Errorf("start key %x is not below end key %x", r.Start, r.End)
	}
	if len(r.Table) == 0 {
		return nil
	}
	options := pebble.DefaultOptions().MakeReaderOptions()
	reader, err := sstable.NewMemReader(r.Table, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	if format, _ := reader.TableFormat(); format != Format.MaxTableFormat() || reader.Attributes&^sstable.AttributeTwoLevelIndex != sstable.AttributePointKeys {
		return fmt.Errorf("the table has format %v and attributes %v, expected %v and only point keys", format, reader.Attributes, Format.MaxTableFormat())
	}
	if err := reader.ValidateBlockChecksums(); err != nil {
		return err
	}
	return r.checkBounds(reader)
}

func (r *RangeReplacement) checkBounds(reader *sstable.Reader) error {
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	if iterator.SeekLT(r.Start, 0) != nil || iterator.SeekGE(r.End, 0) != nil {
		err = fmt.Errorf("the table has a key outside the range from %x to %x", r.Start, r.End)
	}
	return errors.Join(err, iterator.Close())
}

// Apply is atomic and idempotent, and rewrites no table. Unlike a batch, it also removes the
// range from open snapshots. It creates and removes temporaryPath on the database's fileSystem.
func (r *RangeReplacement) Apply(database *pebble.DB, fileSystem vfs.FS, temporaryPath string) error {
	span := pebble.KeyRange{Start: r.Start, End: r.End}
	if len(r.Table) == 0 {
		return database.Excise(context.Background(), span)
	}
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(r.Table)) // A vfs.File may modify its argument.
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		_, err = database.IngestAndExcise(context.Background(), []string{temporaryPath}, nil, nil, span)
	}
	return err
}
