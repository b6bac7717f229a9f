"""Imports the submodules that NumPy would import on first use, by privmm, pandas or Numba.

A thread that uses one while another completes its import raises RecursionError (CPython issue 149728).
"""

import numpy.ma
import numpy.random
import numpy.rec  # noqa: F401
