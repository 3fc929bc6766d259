# Photos arrived gray, blank, sideways, shrunken or as another frame

**Found.** Models that tested the programs sent generated files of each kind below. No file of a real phone was tried.

| input | cause | now |
|---|---|---|
| JPEG with a damaged sector | The lenient decoder made the rest gray. | Decoded strictly, and refused |
| JPEG with a trailer in place of its final marker | The test for truncation looked for that marker. | Complete if every row is decoded |
| White drawing on transparency | The background was always white. | A PNG keeps its transparency. A JPEG gets the background that hides the fewest outlines. |
| Orientation of type LONG, or after `Exif\0\0` | The parser of `image` accepts neither. | Parsed by `kamadak-exif` |
| Bilevel or palette PNG that fits | The lossless attempt used only RGB, up to 10 megapixels. | The smallest of palette, gray and color, up to 112 MiB of pixels |
| RGB color profile, such as Display P3 | It was dropped without conversion. | Converted to sRGB. Gray and CMYK profiles and `gAMA` are still dropped. |
| Animated PNG or WebP | One image stood for it, even a hidden one. | Refused, like a GIF |
| Bare JPEG XL or JPEG 2000 codestream | No signature | Refused |

**Tests.** Those of `qpost-photo`, from `jpeg_with_a_damaged_sector_is_refused_unless_all_of_its_rows_remain` on.

**Cost.** A JPEG with faults in its scans that viewers tolerate is refused. JPEG has no checksum, so damage that still decodes to
all rows is sent as a viewer shows it.
