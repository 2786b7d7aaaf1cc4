package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shufflefair/shufflefair/internal/ops/cli"
)

// connectionFlags are shared by every command that calls a cluster, so the page lists them only once.
var connectionFlags = map[string]bool{"config": true, "coordinators": true, "ca": true, "token-file": true, "agent": true}

func commandsPage() string {
	root := cli.Commands()
	var page strings.Builder
	fmt.Fprintf(&page, "# Commands\n\n%s\n\nThis page has the same text as each command's `--help`. The [glossary](../glossary.md) defines the terms.\n", root.Long)
	var commands []*cobra.Command
	for _, group := range root.Groups() {
		fmt.Fprintf(&page, "\n| %s | |\n| --- | --- |\n", strings.TrimSuffix(group.Title, ":"))
		for _, cmd := range root.Commands() {
			if cmd.GroupID == group.ID {
				fmt.Fprintf(&page, "| [`%s`](#%[1]s) | %s |\n", cmd.Name(), cmd.Short)
			}
		}
	}
	for _, cmd := range root.Commands() {
		commands = appendTree(commands, cmd)
	}
	page.WriteString("\n## Connection flags\n\nCommands that call a cluster take these flags. A flag overrides the environment variable in brackets.\n")
	status, _, _ := root.Find([]string{"status"})
	writeFlags(&page, status, func(f *pflag.Flag) bool { return connectionFlags[f.Name] })
	for _, cmd := range commands {
		writeCommand(&page, cmd, status)
	}
	return page.String()
}

func appendTree(commands []*cobra.Command, cmd *cobra.Command) []*cobra.Command {
	if cmd.Hidden {
		return commands
	}
	commands = append(commands, cmd)
	for _, child := range cmd.Commands() {
		commands = appendTree(commands, child)
	}
	return commands
}

// writeCommand describes one command. It leaves out the connection flags if the command has them just as model does.
func writeCommand(page *strings.Builder, cmd, model *cobra.Command) {
	description := strings.ReplaceAll(cmp.Or(cmd.Long, cmd.Short+"."), "<", "&lt;")
	fmt.Fprintf(page, "\n## %s\n\n%s\n", strings.TrimPrefix(cmd.CommandPath(), "shufflefair "), description)
	if cmd.HasSubCommands() && cmd.Example == "" {
		return
	}
	fmt.Fprintf(page, "\n```text\nUsage: %s\n", cmd.UseLine())
	if cmd.Example != "" {
		fmt.Fprintf(page, "\nExamples:\n%s\n", cmd.Example)
	}
	page.WriteString("```\n")
	connects := true
	for name := range connectionFlags {
		f := cmd.Flags().Lookup(name)
		connects = connects && f != nil && f.Usage == model.Flags().Lookup(name).Usage
	}
	writeFlags(page, cmd, func(f *pflag.Flag) bool { return !connects || !connectionFlags[f.Name] })
	if connects {
		page.WriteString("\nThe command also takes the [connection flags](#connection-flags).\n")
	}
}

func writeFlags(page *strings.Builder, cmd *cobra.Command, wanted func(*pflag.Flag) bool) {
	header := "\n| flag | default | meaning |\n| --- | --- | --- |\n"
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Hidden || !wanted(f) {
			return
		}
		argument, usage := pflag.UnquoteUsage(f)
		if f.Value.Type() == "bool" {
			argument = ""
		}
		fallback := "`" + f.DefValue + "`"
		switch f.DefValue {
		case "", "0", "0s", "false", "[]":
			fallback = ""
		}
		fmt.Fprintf(page, "%s| `%s` | %s | %s |\n", header, strings.TrimSpace("--"+f.Name+" "+argument), fallback, cell(usage))
		header = ""
	})
}

// cell makes text safe inside a table.
func cell(text string) string {
	return strings.NewReplacer("|", `\|`, "\n", " ", "<", "&lt;").Replace(text)
}
