#!/bin/bash
# Two owners of five return to snapshots of their memory and all disks together. Expected: no second digest.
TRIGGER=second-revert exec "$(dirname "$0")/reverted_owner_of_five_regains_trust.py"
