package policy

import (
	"strconv"
	"time"

	"github.com/goccy/go-yaml"
)

func configDecodeYAML(source []byte, target any) error       { return yaml.Unmarshal(source, target) }
func configParseDuration(text string) (time.Duration, error) { return time.ParseDuration(text) }
func configParseSize(text string) (int64, error)             { return strconv.ParseInt(text, 10, 64) }
