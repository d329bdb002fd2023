#!/usr/bin/env python3
# As statement_copy_fills_slow_link.py, on a link on which the resent first pages of 256 statements exceeded the copy's timeout.
import os, runpy

os.environ.update(KBIT="500", COUNT="500", DURATION="12")
runpy.run_path(f"{os.path.dirname(os.path.realpath(__file__))}/statement_copy_fills_slow_link.py")
