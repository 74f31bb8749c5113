package monitor

import (
	"encoding/json"
	"fmt"
)

// Figure is a number that is unknown if the nodes that report it did not answer. It is then null in JSON.
type Figure[T ~uint32 | ~uint64 | ~int64] struct {
	Value   T
	IsKnown bool
}

func newFigure[T ~uint32 | ~uint64 | ~int64](value T, isKnown bool) Figure[T] {
	return Figure[T]{value, isKnown}
}

func (f *Figure[T]) addValue(value T) { f.Value, f.IsKnown = f.Value+value, true }

func (f Figure[T]) String() string {
	if !f.IsKnown {
		return "unknown"
	}
	return fmt.Sprint(f.Value)
}

// MarshalJSON implements json.Marshaler.
func (f Figure[T]) MarshalJSON() ([]byte, error) {
	if !f.IsKnown {
		return []byte("null"), nil
	}
	return json.Marshal(f.Value)
}
