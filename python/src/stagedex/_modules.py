"""Access to the optional packages that the caller uses."""

import importlib
import sys
from types import ModuleType


def get_imported_module(name: str) -> ModuleType | None:
    """Return the module `name` if it was imported. It waits for an import by another thread."""
    try:
        return importlib.import_module(name) if sys.modules.get(name) else None
    except ImportError:
        return None


def is_instance(rows: object, module_name: str, class_name: str) -> bool:
    module = get_imported_module(module_name)
    return module is not None and isinstance(rows, getattr(module, class_name))
