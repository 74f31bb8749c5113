package verify

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"

	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
)

// maxListedGapLength is the longest run of missing frames that is reported frame by frame.
const maxListedGapLength = 100

var frameRangePattern = regexp.MustCompile(`^(\d{1,9})(?:-(\d{1,9})(?:x(\d{1,9}))?)?$`)

// FrameRange is the frames First, First+Step and so on, up to Last. The zero
// value is unset. It implements pflag.Value.
type FrameRange struct{ First, Last, Step int }

func (r *FrameRange) isSet() bool { return r.Step != 0 }

// excludesFrame reports whether r is set and lacks number.
func (r *FrameRange) excludesFrame(number int) bool {
	return r.isSet() && (number < r.First || number > r.Last || (number-r.First)%r.Step != 0)
}

// Set parses FIRST, FIRST-LAST or FIRST-LASTxSTEP.
func (r *FrameRange) Set(text string) error {
	if match := frameRangePattern.FindStringSubmatch(text); match != nil {
		*r = FrameRange{parseDigits(match[1]), parseDigits(cmp.Or(match[2], match[1])), parseDigits(cmp.Or(match[3], "1"))}
		if r.First <= r.Last && r.isSet() {
			return nil
		}
	}
	return fmt.Errorf("%q is not an ascending frame range such as 1001-1240 or 1001-1240x2", text)
}

func (r *FrameRange) String() string {
	switch r.Step {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf("%d-%d", r.First, r.Last)
	default:
		return fmt.Sprintf("%d-%dx%d", r.First, r.Last, r.Step)
	}
}

// Type names the value in usage messages.
func (*FrameRange) Type() string { return "range" }

// parseDigits converts at most nine decimal digits, which cannot fail.
func parseDigits(digits string) int {
	number, _ := strconv.Atoi(digits)
	return number
}

// frameSequence is the files of one directory whose names differ only in a number.
type frameSequence struct {
	shortest sequence.Frame // The frame with the fewest digits.
	numbers  []int
}

type sequenceSet map[string]*frameSequence

// addFile adds name if it is that of a frame, and reports whether it is one that requested does not exclude.
func (s sequenceSet) addFile(name string, requested FrameRange) bool {
	frame, isFrame := parseFrameName(name)
	if !isFrame {
		return false
	}
	pattern := sequence.GetPattern(name)
	if s[pattern] == nil {
		s[pattern] = &frameSequence{shortest: frame}
	}
	if frame.DigitCount < s[pattern].shortest.DigitCount {
		s[pattern].shortest = frame
	}
	s[pattern].numbers = append(s[pattern].numbers, frame.Number)
	return !requested.excludesFrame(frame.Number)
}

// getExpectedFrames returns the frames that s must have. Files whose numbers all lie on one side of the
// requested frames are either a pass that failed to render them, or are numbered by something else, such
// as a task. Only their name can tell.
func (s *frameSequence) getExpectedFrames(requested FrameRange) (expected FrameRange, isSequence bool) {
	first, last := slices.Min(s.numbers), slices.Max(s.numbers)
	if requested.isSet() {
		overlaps := first <= requested.Last && requested.First <= last
		return requested, overlaps || isRenderOutput(s.shortest) && (first != last || hasFrameNumberStyle(s.shortest))
	}
	return FrameRange{first, last, 1}, first != last
}

// findGaps yields the runs of expected frames that s lacks, in time that does not depend on their length.
func (s *frameSequence) findGaps(expected FrameRange) iter.Seq[FrameRange] {
	return func(yield func(FrameRange) bool) {
		end := expected.Last - (expected.Last-expected.First)%expected.Step + expected.Step
		next := expected.First
		for _, number := range append(slices.Sorted(slices.Values(s.numbers)), end) {
			if number < next || number > end || (number-next)%expected.Step != 0 {
				continue
			}
			if number > next && !yield(FrameRange{next, number - expected.Step, expected.Step}) {
				return
			}
			next = number + expected.Step
		}
	}
}

// findMissingFrames yields the name of each missing frame. A long run yields only
// its first name, with a description of the rest.
func (s *frameSequence) findMissingFrames(expected FrameRange) iter.Seq2[string, string] {
	return func(yield func(name, detail string) bool) {
		for gap := range s.findGaps(expected) {
			detail := ""
			if (gap.Last-gap.First)/gap.Step >= maxListedGapLength {
				detail = "as are all the frames " + gap.String()
				gap.Last = gap.First
			}
			for number := gap.First; number <= gap.Last; number += gap.Step {
				if !yield(s.shortest.FormatName(number), detail) {
					return
				}
			}
		}
	}
}
