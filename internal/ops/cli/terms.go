package cli

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
)

// terms are the project's own words. A definition may use only terms that come after it.
var terms = []struct {
	forms      []string
	definition string
}{
	{[]string{"gate", "gates"}, "A gate is the scheduler of one port, which is one direction of a host's link. It grants every byte that passes."},
	{[]string{"floor"}, "The floor is the reduced rates at which a host goes on while it has no valid lease."},
	{[]string{"lease", "leases"}, "A lease is the leading coordinator's instructions to one host, which expire unless they are renewed."},
	{[]string{"slice"}, "The slice is the part of every port that is reserved for the tenants' guaranteed shares."},
}

// defineTerms adds to a command's help the definition of each term that the help uses.
func defineTerms(cmd *cobra.Command) {
	help := cmd.Short + "\n" + cmd.Long + "\n" + cmd.Flags().FlagUsages()
	for _, child := range cmd.Commands() {
		help += "\n" + child.Short
	}
	var definitions string
	words := wordsOf(help)
	for _, term := range terms {
		if slices.ContainsFunc(term.forms, func(form string) bool { return slices.Contains(words, form) }) {
			definitions += "\n" + term.definition
			words = append(words, wordsOf(term.definition)...)
		}
	}
	if definitions != "" {
		cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + "\n" + definitions
	}
}

// wordsOf runs on all help at every start of the program, where regular expressions took 10 ms.
func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}
