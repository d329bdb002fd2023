# At its descriptor limit, a Go client starved whole groups

**Found by** a tester, a model. In coordinated mode 7 of 10 groups got no verdict, and with DNS names 5 of 10.

**Cause.** Only idle vote connections gave up their descriptors, and a resolver's error does not wrap `EMFILE`.

**Fix.** Idle coordinator connections are closed first, and a resolver's error counts if its text names that cause.
With DNS names, 1 of 10 groups still failed. The likely cause: only one of the resolver's two queries gets a descriptor, and it then reports an unknown host.
After a resolver's error the dial therefore opens a pipe, and adds `EMFILE` if two descriptors are not free. The script has passed since.
Closing idle connections after any resolver error was rejected, because they could not be opened again while a name server is down.

**Tests.** `TestIdleCoordinatorLinkGivesUpItsDescriptor`, `clients/coordinated_client_keeps_descriptors.py`. `TestFailedResolutionReportsTheDescriptorLimit`, `clients/named_hosts_prevent_descriptor_eviction.py`.
