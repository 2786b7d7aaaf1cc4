package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
)

var (
	leadingZero = regexp.MustCompile(`^[-+]?0[0_]*([89]|[1-7][\d_])`) // Up to 07, both readings agree.
	leadingSign = regexp.MustCompile(`^-`)
)

// refuseAmbiguousNumbers has flags refuse the texts that their parsers would take for something that was hardly meant.
func refuseAmbiguousNumbers(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		switch strings.TrimRight(flag.Value.Type(), "0123456789") {
		case "int", "uint":
			flag.Value = guardedValue{flag.Value, leadingZero, "a leading zero may mean octal or padding: leave it out"}
		case "duration":
			flag.Value = guardedValue{flag.Value, leadingSign, "a duration cannot be negative"}
			if flag.DefValue == "0s" {
				flag.DefValue = "0" // Help shows no default for this.
			}
		}
	})
}

type guardedValue struct {
	pflag.Value
	refused *regexp.Regexp
	cause   string
}

func (v guardedValue) Set(text string) error {
	if v.refused.MatchString(text) {
		return errors.New(v.cause)
	}
	return v.Value.Set(text)
}
