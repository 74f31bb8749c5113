package policy

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/shotfs/internal/config"
)

// document reads a YAML syntax tree. Decoding into a struct would treat an empty
// "confine_to:" as an absent one, and so would silently not confine.
type document struct {
	// scalarCount counts values after alias expansion, which the source's size does not bound.
	scalarCount int
}

const maxScalarCount = 10 * MaxPatternCount

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// visitMapping calls visit for each entry, in document order. Every key must be unique and in knownKeys.
func visitMapping(node *yaml.Node, knownKeys []string, visit func(key string, value *yaml.Node) error) error {
	node = resolveAlias(node)
	if node.Kind != yaml.MappingNode {
		return config.NewLineError(node.Line, "expected a mapping with the keys %s", strings.Join(knownKeys, ", "))
	}
	lineByKey := map[string]int{}
	for entry := range slices.Chunk(node.Content, 2) {
		key, line := entry[0].Value, entry[0].Line
		if !slices.Contains(knownKeys, key) {
			return config.NewLineError(line, "unknown key %q, expected one of %s", key, strings.Join(knownKeys, ", "))
		}
		if firstLine, exists := lineByKey[key]; exists {
			return config.NewLineError(line, "key %q is already set at line %d", key, firstLine)
		}
		lineByKey[key] = line
		if err := visit(key, entry[1]); err != nil {
			return err
		}
	}
	return nil
}

// parseScalar passes the text of the single value of key to parse, and adds the line to its error.
func (d *document) parseScalar(key string, node *yaml.Node, parse func(text string) error) error {
	line := node.Line
	node = resolveAlias(node)
	text := strings.TrimSpace(node.Value)
	switch d.scalarCount++; {
	case d.scalarCount > maxScalarCount:
		return config.NewLineError(line, "the policy has more than %d values after alias expansion", maxScalarCount)
	case node.Kind != yaml.ScalarNode:
		return config.NewLineError(line, "%s: expected a single value", key)
	case isNull(node) || text == "":
		return config.NewLineError(line, "%s has no value", key)
	case len(text) > MaxValueLength:
		return config.NewLineError(line, "%s has %d bytes, the limit is %d", key, len(text), MaxValueLength)
	}
	if err := parse(text); err != nil {
		return config.NewLineError(line, "%s: %w", key, err)
	}
	return nil
}

// parseScalars is parseScalar for a key that takes one value or a non-empty list.
func (d *document) parseScalars(key string, node *yaml.Node, parse func(text string) error) error {
	sequence := resolveAlias(node)
	if sequence.Kind != yaml.SequenceNode {
		return d.parseScalar(key, node, parse)
	}
	if len(sequence.Content) == 0 {
		return config.NewLineError(node.Line, "%s is an empty list", key)
	}
	for _, element := range sequence.Content {
		if err := d.parseScalar(key, element, parse); err != nil {
			return err
		}
	}
	return nil
}
