#!/usr/bin/env python3
# Two machines whose clocks are an hour ahead sign a receipt, die, and are replaced. Their peers report those clocks, so the receipt stays valid.
# CONTROL=1 leaves the clocks correct.
from topology.receipt_support import *

run_scenario(check_removal_of_fast_clocks)
