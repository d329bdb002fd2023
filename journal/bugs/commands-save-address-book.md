# Commands that change no topology saved the mesh's address book

**Found** by testers, which are models: `topology/change_adopts_stolen_address_book.py`, and two observations with diverged books.

**Symptom.** After `identity revoke`, `authority rotate --discard-address-book` kept a thief's group. With two books in the mesh, `identity revoke` exited 2 although it had taken effect,
and `restore --dry-run` wrote the merged book.

**Cause.** These commands needed only the addresses, but used the step that saves the newest book.

**Fix.** `identity revoke`, `ca activate`, `ca retire` and a dry run keep the book in memory. A divergent book only gives `identity revoke` a warning.

**Limit.** A topology change or a restore signs a successor of the mesh's book, so it still adopts that, with a warning. A thief's book and that of the operator's second copy are signed by the same key.

**Cost.** None.

**Test.** `TestCommandsThatChangeNoTopologySaveNoAddressBook`.
