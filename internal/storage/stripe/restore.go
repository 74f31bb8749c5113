package stripe

import "github.com/tallowmere/shotfs/internal/core"

// RestoreRow computes the data fragments that isRequired selects. row has the same range of bytes of each fragment, by index.
// An absent fragment is an empty slice, whose capacity is used if it suffices. The caller verifies the inputs or the result.
func (l Layout) RestoreRow(row [][]byte, isRequired []bool) error {
	encoder, err := l.getEncoder()
	if err != nil {
		return err
	}
	if err := encoder.ReconstructSome(row, isRequired); err != nil {
		return core.Errorf(core.KindChunkMissing, "restore a row of layout %v: %w", l, err)
	}
	return nil
}
