package cli

import (
	"cmp"
	"regexp"

	"github.com/spf13/cobra"
)

// terms are the project's own words. A definition may use only terms that come after it.
var terms = []struct {
	pattern    *regexp.Regexp
	definition string
}{
	{regexp.MustCompile(`(?i)\bgates?\b`), "A gate is the scheduler of one port, which is one direction of a host's link. It grants every byte that passes."},
	{regexp.MustCompile(`(?i)\bfloor\b`), "The floor is the reduced rates at which a host goes on while it has no valid lease."},
	{regexp.MustCompile(`(?i)\bleases?\b`), "A lease is the leading coordinator's instructions to one host, which expire unless they are renewed."},
	{regexp.MustCompile(`(?i)\bslice\b`), "The slice is the part of every port that is reserved for the tenants' guaranteed shares."},
}

// defineTerms adds to a command's help the definition of each term that the help uses.
func defineTerms(cmd *cobra.Command) {
	help := cmd.Short + "\n" + cmd.Long + "\n" + cmd.Flags().FlagUsages()
	for _, child := range cmd.Commands() {
		help += "\n" + child.Short
	}
	var definitions string
	for _, term := range terms {
		if term.pattern.MatchString(help + definitions) {
			definitions += "\n" + term.definition
		}
	}
	if definitions != "" {
		cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + "\n" + definitions
	}
}
