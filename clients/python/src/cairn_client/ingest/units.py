"""Units of height."""

import re

METRES_PER_UNIT = {"m": 1.0, "dm": 0.1, "cm": 0.01, "mm": 0.001, "ft": 0.3048, "us-ft": 1200 / 3937}
UNIT_PATTERNS = {
    "m": "m|met(er|re)s?",
    "dm": "dm|decimet(er|re)s?",
    "cm": "cm|centimet(er|re)s?",
    "mm": "mm|millimet(er|re)s?",
    "ft": "ft|f(oo|ee)t|international f(oo|ee)t",
    "us-ft": "us.*(ft|f(oo|ee)t)|f(oo)?t.?us",
}
DATUM_SUFFIX_PATTERN = r"[ (]+(navd ?88|ngvd ?29|egm ?\d+|a?msl|a\.?s\.?l\.?|above (mean )?sea level)\)?$"


def parse_height_unit(text: str) -> float | None:
    """Return the metres per unit, or None if `text` is no known unit of length."""
    text = re.sub(DATUM_SUFFIX_PATTERN, "", text.strip(), flags=re.IGNORECASE)
    units = (unit for unit, pattern in UNIT_PATTERNS.items() if re.fullmatch(pattern, text, re.IGNORECASE))
    return METRES_PER_UNIT.get(next(units, ""))
