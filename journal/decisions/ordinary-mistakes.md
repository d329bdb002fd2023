# Root, fresh volumes, HAProxy and `load` on a mesh in use

The scripts in `test/reproductions/environment/` showed each problem.

**A command under `sudo`** replaced `client/config.json` and created lock files as root, and the service user's gateway and `restore` then failed.

| Option | Outcome |
|---|---|
| Switch the process to the mesh directory's owner | Not built. It covers every file at once, but root could no longer read its own inputs or write its own outputs, and `admin/` and `client/` may have different owners. |
| Set the owner wherever a file is created | Chosen. A replacement keeps the old owner, and a new file gets its directory's. |

The cost: a key that root writes into another user's directory is readable by that user. Only a file that the call itself created changes its owner, and
through its descriptor, so a link cannot hand over an existing one. A first version changed a directory's owner after `mkdir`, and a concurrent writer
then left a root-owned log in it. A directory now gets its owner under a temporary name.
A review found two races, each shown by a test. A file that another user had placed at a new key's path, and then deleted, made that user the key's owner.
And the directory's owner was looked up by path after the creation, so a link that changed in between handed over a new file in one of root's directories.
The lookup now uses a descriptor of the directory that has the file.

**Fresh volumes.** The manual copied a node's directory and then mounted `data/`, which hid the formatted store, so the new mesh waited for a restore.
Letting empty disks start a group would make a group that lost all its disks look new. So the manual now mounts first, and a test runs its script.

**HAProxy** resolved names once. Its own resolver ignores `/etc/hosts` and search domains. With `hold nx 24d` a name from `/etc/hosts` still worked
after 45 s, but would have failed 24 days later, when nobody would connect it with the change. So a missing name keeps the default of 30 s, and only failures of the name servers get 24 days.

**`load`** asks if the mesh has a committee that no run has named. The mesh's name is no guide, and `chaos` only ever uses its own temporary mesh.

**Errors.** Each field of a node's, an administrator's, an auditor's and a client's `config.json` was changed in turn. Five kinds of error named no field:
a changed genesis blamed the registry log or a journal, and invalid base64, an invalid port and an empty endpoint list gave only the library's or the network's message.
Of 100 reformatted hosts, registry, certificate and client files, none was misread. A hosts file with CR line ends got a misleading error, and now works.
