package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Group stands for some auditors or providers. It is a name, or a list of their numbers such as "[0 2 4]".
type Group string

// Groups that every scenario has.
const (
	All  = "all"
	Rest = "rest" // those in no named group
)

// List returns the group of those with the given numbers.
func List(numbers ...int) Group { return Group(fmt.Sprint(numbers)) }

// UnmarshalYAML reads a name or a list.
func (g *Group) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		return node.Decode((*string)(g))
	}
	var numbers []int
	err := node.Decode(&numbers)
	*g = List(numbers...)
	return err
}

// Numbers returns the members of a list, or nil for a name.
func (g Group) Numbers() (numbers []int) {
	if !strings.HasPrefix(string(g), "[") {
		return nil
	}
	for word := range strings.FieldsSeq(strings.Trim(string(g), "[]")) {
		number, err := strconv.Atoi(word)
		if err != nil {
			return nil
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// Covers reports whether g stands for all members of a named group. "liars" stands for "liars/idle" too.
func (g Group) Covers(name string) bool {
	return g == All || strings.HasPrefix(name, string(g)) && (len(name) == len(g) || name[len(g)] == '/')
}

// Has reports whether g stands for the member with a number, whose named group is given.
func (g Group) Has(number int, name string) bool {
	return g.Covers(name) || slices.Contains(g.Numbers(), number)
}

// check wants g to be unset, one of the named groups, or a list of numbers below count.
func (g Group) check(named map[string]int, count int) error {
	if numbers := g.Numbers(); numbers != nil && (slices.Min(numbers) < 0 || slices.Max(numbers) >= count) {
		return fmt.Errorf("the numbers in %s must be from 0 to %d", g, count-1)
	} else if numbers == nil && g != "" && g != All && g != Rest && !slices.ContainsFunc(slices.Collect(maps.Keys(named)), g.Covers) {
		return fmt.Errorf("no group is named %q", g)
	}
	return nil
}
