package config

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

// Size is a number of bytes, written like "10 GB", "10gb" or "1MiB".
type Size uint64

// ParseSize parses a Size. It refuses a comma, which may be a decimal or a thousands separator.
func ParseSize(text string) (Size, error) {
	size, err := humanize.ParseBytes(removeSpaces(text))
	if err != nil || strings.Contains(text, ",") {
		return 0, fmt.Errorf("invalid size %q: expected a value like 1.5GB or 64MiB", text)
	}
	return Size(size), nil
}

func (s Size) String() string { return humanize.IBytes(uint64(s)) }

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *Size) UnmarshalYAML(node *yaml.Node) error { return decodeScalar(node, s, ParseSize) }

// Rate is a number of bytes per second, written like "1Gbit/s", "500 Mbps" or "100MB/s".
type Rate uint64

var ratePattern = regexp.MustCompile(`^([0-9.]+(?i:[kmgt]i?)?)((?i:bits?)|b|B)(?i:/s|/sec|ps)$`)

// ParseRate parses a positive Rate. "B" means bytes; "b" and "bit" mean bits.
func ParseRate(text string) (Rate, error) {
	if match := ratePattern.FindStringSubmatch(removeSpaces(text)); match != nil {
		amount, err := ParseSize(match[1])
		if match[2] != "B" {
			amount /= 8
		}
		if err == nil && amount > 0 {
			return Rate(amount), nil
		}
	}
	return 0, fmt.Errorf("invalid rate %q: expected a positive value like 1Gbit/s or 100MB/s", text)
}

func (r Rate) String() string { return humanize.SI(float64(r)*8, "bit/s") }

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Rate) UnmarshalYAML(node *yaml.Node) error { return decodeScalar(node, r, ParseRate) }

// MarshalYAML implements yaml.Marshaler.
func (r Rate) MarshalYAML() (any, error) { return r.String(), nil }

// Duration is a non-negative time.Duration, written like "30s", "1h30m", "7d" or "2 weeks".
type Duration time.Duration

const day = 24 * time.Hour

var (
	durationTermPattern = regexp.MustCompile(`^([0-9.]+)([a-zµ]+)`)
	durationByUnit      = map[string]time.Duration{
		"ns": time.Nanosecond, "us": time.Microsecond, "µs": time.Microsecond, "ms": time.Millisecond,
		"s": time.Second, "sec": time.Second, "second": time.Second, "seconds": time.Second,
		"m": time.Minute, "min": time.Minute, "minute": time.Minute, "minutes": time.Minute,
		"h": time.Hour, "hour": time.Hour, "hours": time.Hour,
		"d": day, "day": day, "days": day,
		"w": 7 * day, "week": 7 * day, "weeks": 7 * day,
		"y": 365 * day, "year": 365 * day, "years": 365 * day,
	}
)

// ParseDuration parses a Duration. Only zero may omit the unit.
func ParseDuration(text string) (Duration, error) {
	rest := strings.ToLower(removeSpaces(text))
	if rest == "0" {
		return 0, nil
	}
	var total float64
	for term := durationTermPattern.FindStringSubmatch(rest); term != nil; term = durationTermPattern.FindStringSubmatch(rest) {
		count, err := strconv.ParseFloat(term[1], 64)
		unit, known := durationByUnit[term[2]]
		total += count * float64(unit)
		if err != nil || !known || total >= math.MaxInt64 {
			break
		}
		rest = rest[len(term[0]):]
		if rest == "" {
			return Duration(math.Round(total)), nil
		}
	}
	return 0, fmt.Errorf("invalid duration %q: expected a value like 30s, 12h or 7d", text)
}

func (d Duration) String() string {
	if duration := time.Duration(d); duration == 0 || duration%day != 0 {
		return duration.String()
	}
	return fmt.Sprintf("%dd", time.Duration(d)/day)
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Duration) UnmarshalYAML(node *yaml.Node) error { return decodeScalar(node, d, ParseDuration) }

// MarshalYAML implements yaml.Marshaler.
func (d Duration) MarshalYAML() (any, error) { return d.String(), nil }

func decodeScalar[T any](node *yaml.Node, target *T, parse func(string) (T, error)) error {
	value, err := parse(node.Value)
	if err != nil {
		return NewLineError(node.Line, "%v", err)
	}
	*target = value
	return nil
}

func removeSpaces(text string) string { return strings.Join(strings.Fields(text), "") }
