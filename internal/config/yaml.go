package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/shotfs/internal/core"
)

// MaxFileSize is the size limit of a configuration, topology or credentials file.
const MaxFileSize = 4 << 20

// Document is a decoded YAML document. It locates values for error messages.
type Document struct {
	root yaml.Node
}

var (
	unknownKeyPattern = regexp.MustCompile(`field (.*) not found in type .*`)
	wrongTypePattern  = regexp.MustCompile(`cannot unmarshal !!(.*) into .*`)
	// typeErrorPattern captures the line of a string that should be a number or a Boolean.
	typeErrorPattern = regexp.MustCompile(`^line (\d+): wrong type of value: str `)
	// keyPattern matches a plain key with the spaces around it, no-break spaces included.
	keyPattern = regexp.MustCompile(`(?m)(^\x{feff}?[ \x{a0}-]*|[{,][ \x{a0}]*)[\w-]+:([ \x{a0}]+|\r?$)`)
)

// DecodeYAML decodes source into target. It refuses unknown keys, duplicate keys
// and a second document. Errors have core.KindInvalid and start with "line N:".
// An empty source leaves target unchanged.
func DecodeYAML(source []byte, target any) (*Document, error) {
	var document Document
	if err := yaml.Unmarshal(source, &document.root); err != nil {
		return nil, convertYAMLError(err)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(source))
	decoder.KnownFields(true)
	err := decoder.Decode(target)
	for err == nil {
		var extra yaml.Node
		err = decoder.Decode(&extra)
		if err == nil && extra.Content[0].ShortTag() != "!!null" {
			return nil, NewLineError(extra.Line, "a second YAML document is not allowed")
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, document.explainQuotedValue(convertYAMLError(err))
	}
	return &document, nil
}

// convertYAMLError restates a decoder error in terms of the file, without the names of Go types.
func convertYAMLError(err error) error {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		message = unknownKeyPattern.ReplaceAllString(typeError.Errors[0], `unknown key "$1"`)
		message = wrongTypePattern.ReplaceAllString(message, "wrong type of value: $1")
	}
	if prefix, found := strings.CutSuffix(message, "found character that cannot start any token"); found {
		// The decoder omits the number of the first line.
		message = cmp.Or(prefix, "line 1: ") + "a tab in the indentation, or an unquoted value that starts with `, @ or %"
	}
	return core.Errorf(core.KindInvalid, "%s", message)
}

// explainQuotedValue names the key and the remedy if quotes around a value are the cause of err.
func (d *Document) explainQuotedValue(err error) error {
	match := typeErrorPattern.FindStringSubmatch(err.Error())
	for nodes := []*yaml.Node{&d.root}; match != nil && len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Content...) {
		for index := 1; nodes[0].Kind == yaml.MappingNode && index < len(nodes[0].Content); index += 2 {
			key, value := nodes[0].Content[index-1], nodes[0].Content[index]
			unquoted := yaml.Node{Kind: yaml.ScalarNode, Value: value.Value}
			// The decoder's message has the first seven bytes of the value.
			isNamed := strconv.Itoa(value.Line) == match[1] && strings.Contains(err.Error(), "`"+value.Value[:min(len(value.Value), 7)])
			if isNamed && value.ShortTag() == "!!str" && unquoted.ShortTag() != "!!str" && value.Value != "" {
				return NewLineError(value.Line, "the value of %s must not be quoted: write %s: %s", key.Value, key.Value, value.Value)
			}
		}
	}
	return err
}

// Path addresses a value in a Document by mapping keys (strings) and sequence indexes (ints).
type Path []any

// Append returns a new Path that continues p with elements.
func (p Path) Append(elements ...any) Path {
	return append(slices.Clip(p), elements...)
}

// FindLine returns the line of the value at path, or of its closest existing ancestor.
func (d *Document) FindLine(path Path) int {
	if len(d.root.Content) == 0 {
		return 1
	}
	node := d.root.Content[0]
	line := node.Line
	for _, element := range path {
		child, childLine := findChild(node, element)
		if child == nil {
			break
		}
		node, line = child, childLine
	}
	return line
}

func findChild(node *yaml.Node, element any) (child *yaml.Node, line int) {
	for index, candidate := range node.Content {
		if node.Kind == yaml.SequenceNode && element == index {
			return candidate, candidate.Line
		}
		if node.Kind == yaml.MappingNode && index%2 == 0 && element == candidate.Value {
			return node.Content[index+1], candidate.Line
		}
	}
	return nil, 0
}

// Errorf returns an error of core.KindInvalid that names the line of the value at path.
func (d *Document) Errorf(path Path, format string, arguments ...any) error {
	return NewLineError(d.FindLine(path), format, arguments...)
}

// NewLineError returns an error of core.KindInvalid that starts with "line N:".
func NewLineError(line int, format string, arguments ...any) error {
	return core.Errorf(core.KindInvalid, "line %d: %w", line, fmt.Errorf(format, arguments...))
}

// ReadFile returns the content of an input file of at most sizeLimit bytes. No-break spaces around a key,
// which text pasted from a wiki or a chat has, become spaces. Errors have core.KindInvalid.
func ReadFile(path string, sizeLimit int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, core.Errorf(core.KindInvalid, "%w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(sizeLimit)+1))
	if err != nil {
		return nil, core.Errorf(core.KindInvalid, "%w", err)
	}
	if len(content) > sizeLimit {
		return nil, core.Errorf(core.KindInvalid, "%s exceeds the size limit of %s", path, Size(sizeLimit))
	}
	return keyPattern.ReplaceAllFunc(content, func(key []byte) []byte { return bytes.ReplaceAll(key, []byte("\u00a0"), []byte(" ")) }), nil
}

// EncodeYAML returns value as a YAML document.
func EncodeYAML(value any) ([]byte, error) {
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(value), encoder.Close())
	return content.Bytes(), err
}

// WriteYAML atomically replaces the file at path with value.
func WriteYAML(path string, value any, mode os.FileMode) error {
	content, err := EncodeYAML(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, content, mode)
}
