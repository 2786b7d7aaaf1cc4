# Generating the documents' figures and reference

2027-01-05

Status: current

## The problem

A reviewer found that half of the documents read like a notebook. They cited 45 commits, and used words that nothing defined. The page on performance had grown to 7,200 words, in which
one table could mix three commits, and the guarantees to 6,400. Nobody could tell which figure was of the present code.

## Options

- **Edit the figures by hand after each run.** That is how the page got that way: adding a paragraph is easier than replacing one, and a copied figure cannot be checked.
- **Keep whole reports.** One has the figures of 40 tenants and a time series, and there are over a hundred runs. A diff of those says nothing.
- **Keep one trimmed line of JSON for each run, and generate the tables.** We chose this. `tools/measure` holds the commands, and `tools/docs` holds the targets.

## What follows from it

- A run of a new commit replaces the earlier runs of its name. Repeats of one commit are all kept, and tables list every one, so nobody can pick the best.
- The generator decides whether a target was met, and the caption names every promise that broke. Prose around a table has no figures of its own to go stale.
- A ratio needs both runs to have played the same file, which a digest shows. The earlier page compared ideal models on files from another generator, so we ran those models again on ours.
- The reference of metrics comes from scraping a small running cluster. Reading the source would have missed help texts that are computed.
- The meanings of the configuration's keys are a table in the generator, which fails when the keys in the code differ from it.

The final emulated runs were made on another machine, whose files were not kept. Their printed figures were entered with `measure import`, and those of `link-again` by hand.

The three old pages are kept whole: [measurements](../measurements/measurements.md), [guarantees](../measurements/guarantees-and-their-evidence.md) and [audits](../measurements/black-box-audits.md).
