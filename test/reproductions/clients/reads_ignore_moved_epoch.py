#!/usr/bin/env python3
# Expected: GetRecord fails while the gateway holds because a rollback has moved the key's epoch.
import os
import runpy

os.environ["MODE"] = "reads"
runpy.run_module("clients.moved_epoch_at_restored_group", run_name="__main__")
