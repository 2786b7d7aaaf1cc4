package config

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// Parse reads and checks a file's text. A key that it does not know is an error, since it is most likely a typo.
func Parse(text []byte) (*Cluster, error) {
	c := Default("")
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(c); err != nil {
		return nil, locate(err)
	}
	var document map[string]any
	if err := cmp.Or(toml.Unmarshal(text, &document), checkKeysDiffer(document), c.Validate()); err != nil {
		return nil, err
	}
	return c, nil
}

// checkKeysDiffer refuses two keys of one table that differ only in case. The parser would let the later one win.
func checkKeysDiffer(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			err = cmp.Or(err, checkKeysDiffer(item))
		}
	case map[string]any:
		for key, item := range value {
			if lower := strings.ToLower(key); lower != key && value[lower] != nil {
				return fmt.Errorf("%s and %s are one key: keep one of them", lower, key)
			}
			if key != "users" { // Its keys are names, in which case counts.
				err = cmp.Or(err, checkKeysDiffer(item))
			}
		}
	}
	return err
}

// decodeAsText has a value read by its UnmarshalText even if it is a bare number. The parser would store that as it is,
// in whatever unit the Go type counts.
func decodeAsText(raw []byte, into encoding.TextUnmarshaler) error {
	var document struct{ Value any }
	err := toml.Unmarshal(append([]byte("Value = "), raw...), &document)
	text := raw
	if quoted, ok := document.Value.(string); ok && err == nil {
		text = []byte(quoted)
	}
	if err := into.UnmarshalText(text); err != nil {
		return unstable.NewParserError(raw, "%s", err)
	}
	return nil
}

// UnmarshalTOML refuses a number without a unit.
func (r *Rate) UnmarshalTOML(raw []byte) error { return decodeAsText(raw, r) }

// UnmarshalTOML refuses a number without a unit.
func (d *Duration) UnmarshalTOML(raw []byte) error { return decodeAsText(raw, d) }

// UnmarshalTOML refuses a number.
func (p *Policy) UnmarshalTOML(raw []byte) error { return decodeAsText(raw, p) }

// UnmarshalTOML refuses a number.
func (m *Mode) UnmarshalTOML(raw []byte) error { return decodeAsText(raw, m) }

// locate adds a line number to the parser's error.
func locate(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %s: check its spelling against docs/reference/configuration.md", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	bad, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	line, _ := bad.Position()
	if match := wrongType.FindStringSubmatch(bad.Error()); match != nil {
		return fmt.Errorf("line %d: %s must be %s", line, strings.Join(bad.Key(), "."), describeType(match[1]))
	}
	return fmt.Errorf("line %d: %s", line, strings.TrimPrefix(bad.Error(), "toml: "))
}

// wrongType matches the parser's complaints about a value's type or range, each of which ends with a Go type.
var wrongType = regexp.MustCompile(`^toml: (?:cannot decode|cannot store|(?:negative )?integer value) .* (\S+)$`)

func describeType(goType string) string {
	switch goType {
	case "string", "trust.TokenHash":
		return "text in quotes"
	case "bool":
		return "true or false, with no quotes"
	case "float64":
		return "a number, with no quotes"
	case "uint16":
		return "a whole number from 0 to 65535, with no quotes"
	case "int", "coflow.Host":
		return "a whole number from 0 to 2147483647, with no quotes"
	case "[]string", "[]trust.TokenHash", "config.Ports", "config.PortRange", "config.Destinations":
		return "a list of quoted values, in square brackets"
	case "[]int":
		return "a list of whole numbers, in square brackets"
	case "[]config.Coordinator", "[]config.Tenant", "[]config.Host":
		return "a list of tables, each under its name in double square brackets"
	}
	return "a table, under its name in single square brackets"
}
