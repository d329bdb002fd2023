#!/bin/bash
# A refill finds damage on three disks that their starts did not.
MODE=latent exec "$(dirname "$0")/three_damaged_records.py"
