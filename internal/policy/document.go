package policy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/goccy/go-yaml/ast"

	"github.com/tallowmere/shotfs/internal/core"
)

// document reads a YAML syntax tree. Decoding into a struct would lose line
// numbers and treat an empty "confine_to:" as an absent one.
type document struct {
	anchors map[string]ast.Node
	// scalarCount counts values after alias expansion, which the source's size does not bound.
	scalarCount int
}

const maxScalarCount = 10 * MaxPatternCount

func newLineError(line int, format string, arguments ...any) error {
	return core.Errorf(core.KindInvalid, "line %d: %w", line, fmt.Errorf(format, arguments...))
}

func getLine(node ast.Node) int { return node.GetToken().Position.Line }

// resolveNode records an anchor or follows an alias.
func (d *document) resolveNode(node ast.Node) (ast.Node, error) {
	switch typed := node.(type) {
	case *ast.AnchorNode:
		d.anchors[typed.Name.GetToken().Value] = typed.Value
		return typed.Value, nil
	case *ast.AliasNode:
		name := typed.Value.GetToken().Value
		if d.anchors[name] == nil {
			return nil, newLineError(getLine(node), `unknown YAML alias %q; quote a pattern that starts with "*"`, "*"+name)
		}
		return d.anchors[name], nil
	}
	return node, nil
}

// visitMapping calls visit for each entry, in document order. Every key must be in knownKeys.
func (d *document) visitMapping(node ast.Node, knownKeys []string, visit func(key string, value ast.Node) error) error {
	node, err := d.resolveNode(node)
	if err != nil {
		return err
	}
	mapping, ok := node.(ast.MapNode)
	if !ok {
		return newLineError(getLine(node), "expected a mapping with the keys %s", strings.Join(knownKeys, ", "))
	}
	for entries := mapping.MapRange(); entries.Next(); {
		key := entries.Key().GetToken().Value
		if !slices.Contains(knownKeys, key) {
			return newLineError(getLine(entries.Key()), "unknown key %q, expected one of %s", key, strings.Join(knownKeys, ", "))
		}
		if err := visit(key, entries.Value()); err != nil {
			return err
		}
	}
	return nil
}

// parseScalar passes the text of the single value of key to parse, and adds the line to its error.
func (d *document) parseScalar(key string, node ast.Node, parse func(text string) error) error {
	node, err := d.resolveNode(node)
	if err != nil {
		return err
	}
	if d.scalarCount++; d.scalarCount > maxScalarCount {
		return newLineError(getLine(node), "the policy has more than %d values after alias expansion", maxScalarCount)
	}
	if literal, ok := node.(*ast.LiteralNode); ok {
		node = literal.Value
	}
	if _, ok := node.(ast.ScalarNode); !ok {
		return newLineError(getLine(node), "%s: expected a single value", key)
	}
	text := strings.TrimSpace(node.GetToken().Value)
	if node.Type() == ast.NullType || text == "" {
		return newLineError(getLine(node), "%s has no value", key)
	}
	if err := parse(text); err != nil {
		return newLineError(getLine(node), "%s: %w", key, err)
	}
	return nil
}

// parseScalars is parseScalar for a key that takes one value or a non-empty list.
func (d *document) parseScalars(key string, node ast.Node, parse func(text string) error) error {
	node, err := d.resolveNode(node)
	if err != nil {
		return err
	}
	sequence, ok := node.(*ast.SequenceNode)
	if !ok {
		return d.parseScalar(key, node, parse)
	}
	if len(sequence.Values) == 0 {
		return newLineError(getLine(node), "%s is an empty list", key)
	}
	for _, element := range sequence.Values {
		if err := d.parseScalar(key, element, parse); err != nil {
			return err
		}
	}
	return nil
}
