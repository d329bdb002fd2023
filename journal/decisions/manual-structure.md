# Two guides, and one design page per state machine

## Problem

At c936f9a7 the manual had 26 pages and 49,000 words, and the changelog 4,500. Each fixed bug had added its rule to a page, so the main rules were lost among rare ones.
An operator's task crossed five pages, and anchors were explained on four. The recovery page used "fence" before it said what could go wrong without one.

## Options

| Option | Verdict |
|---|---|
| Shorten each sentence | Rejected. Earlier rounds did that, and produced sentences that only their author could read. |
| Keep the pages, and drop repeats | Rejected. Repeats were a small part of the words; most were rules for rare cases. |
| Delete the rare rules | Rejected. Some of their reasons are nowhere else in one place. |
| Keep what a reader acts on or needs for the safety argument, and move the rest here | Chosen. |

A fact stayed if a user must do something about it, can be surprised by it, or implements it. So every command, flag, field, exit status and byte format stayed, and tests check the first three.
The meaning of a flag is in `--help`, that of a status field in the schema, and that of a metric in `/metrics`. A failure that names its own remedy is not described again.

The operator's guide took the pages on failures, backups, keys, monitoring, deployment, the console, equivocations and the admin directory. The integrator's guide took those on hardware keys and the signing history.
The architecture page became six design pages and a glossary. The recovery page now starts from two histories that would give a wrong answer, and derives trust and fences from them.

## Result

The pages other than performance and known issues went from 45,000 words to 23,000, and the changelog to 2,000. About 14,000 words moved unchanged to the rules of
[voting](rules-of-voting.md), [the registry log](rules-of-the-registry-log.md), [recovery](rules-of-recovery.md) and [operator commands](rules-of-operator-commands.md). Those files are not updated with the code.

To find losses, a script listed each code span of the third release's pages that the new pages, the help texts, the schema and the alert rules all lack. That brought back the log messages, the probes and four names.
The rest were function names, test names, lock and temporary files, and features that no longer exist. Every diagram was rendered with Mermaid 11: a semicolon in a label had split the old recovery diagram into stray states.
