#!/usr/bin/env python3
# moved_epoch_at_restored_group.py, but the gateway has no acceptance in the epoch after it sees the restore.
import os
import runpy

os.environ["MODE"] = "idle"
runpy.run_module("clients.moved_epoch_at_restored_group", run_name="__main__")
