# Where the time goes

## The question

With six owners and one sync, how far is a group at 3,000 certificates a second and 10,000 connections per verifier from the limit of its machines, and which phase
makes the difference? Does the journal keep every acceptance through a power loss after which a site stays dead? One machine cannot answer either:
its verifiers share a disk and a page cache, and have no network between them.
