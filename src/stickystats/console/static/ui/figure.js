// A chart as a PNG or SVG file.
//
// A figure is {title, note, hasBars, rows}. A row is {label, text, estimate, low, high}, and in a
// grouped chart also has `group`, a heading, and `seriesIndex`, which selects its colour.

import { getScale, getSeriesColor } from "./chart.js";
import { createButton, createElement, downloadFile } from "./dom.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const FONT_FAMILY = "Helvetica, Arial, sans-serif";
const FONT_SIZE_PX = 13;
const PADDING_PX = 20;
const ROW_HEIGHT_PX = 22;
const LINE_HEIGHT_PX = 18;
const PLOT_WIDTH_PX = 440;
const MAX_LABEL_WIDTH_PX = 340;
const PNG_SCALE = 2;
const [TEXT_COLOR, GRID_COLOR] = ["#17232b", "#dfe5e8"];

const getFont = (isBold) => `${isBold ? "bold " : ""}${FONT_SIZE_PX}px ${FONT_FAMILY}`;
let measuringContext;

function measureText(text) {
  measuringContext ??= createElement("canvas").getContext("2d");
  measuringContext.font = getFont(true);
  return measuringContext.measureText(text).width;
}

export function wrapText(text, widthPx) {
  const lines = [];
  for (const word of text.match(/\S{1,40}/gu) ?? []) {
    const extended = lines.length ? `${lines.at(-1)} ${word}` : null;
    if (extended && measureText(extended) <= widthPx) lines[lines.length - 1] = extended;
    else lines.push(word);
  }
  return lines;
}

/** Returns the figure's size, and its rectangles and texts in drawing order. */
function layOutFigure({ title, note, hasBars, rows }) {
  const getColumnWidth = (name) => Math.max(...rows.map((row) => measureText(row[name])));
  const labelWidth = Math.min(getColumnWidth("label"), MAX_LABEL_WIDTH_PX);
  const plotLeft = 3 * PADDING_PX + labelWidth;
  const textLeft = plotLeft + PLOT_WIDTH_PX + PADDING_PX;
  const width = Math.ceil(textLeft + getColumnWidth("text") + PADDING_PX);
  const scale = getScale(rows, hasBars);
  const getX = (value) => plotLeft + PLOT_WIDTH_PX * scale.getFraction(value);
  const [rectangles, texts] = [[], []];
  let y = PADDING_PX;

  function addLines(text, x, widthPx, isBold = false) {
    for (const line of wrapText(text, widthPx)) {
      texts.push({ text: line, x, y: y + LINE_HEIGHT_PX / 2, isBold });
      y += LINE_HEIGHT_PX;
    }
  }

  function addMark(start, end, height, color, minWidth = 1) {
    const width = Math.max(Math.abs(getX(end) - getX(start)), minWidth);
    const x = (getX(start) + getX(end) - width) / 2;
    rectangles.push({ x, y: y + (LINE_HEIGHT_PX - height) / 2, width, height, color });
  }

  addLines(title, PADDING_PX, width - 2 * PADDING_PX, true);
  y += LINE_HEIGHT_PX;
  for (const tick of scale.ticks) {
    const text = scale.formatTick(tick);
    texts.push({ text, x: getX(tick) - measureText(text) / 2, y });
  }
  const plotTop = (y += LINE_HEIGHT_PX / 2);
  rows.forEach(({ group, label, text, seriesIndex = 0, estimate, low, high }, index) => {
    if (group && group !== rows[index - 1]?.group) {
      y += LINE_HEIGHT_PX / 3;
      addLines(group, PADDING_PX, labelWidth + 2 * PADDING_PX + PLOT_WIDTH_PX, true);
    }
    const [color, rowTop] = [getSeriesColor(seriesIndex), y];
    if (estimate !== null && hasBars) addMark(0, estimate, 16, color);
    addMark(low, high, 1, TEXT_COLOR);
    for (const bound of [low, high]) addMark(bound, bound, 8, TEXT_COLOR);
    if (estimate !== null && !hasBars) addMark(estimate, estimate, 9, color, 9);
    texts.push({ text, x: textLeft, y: y + LINE_HEIGHT_PX / 2 });
    addLines(label, (group ? 1.5 : 1) * PADDING_PX, labelWidth);
    y = Math.max(y, rowTop + LINE_HEIGHT_PX) + ROW_HEIGHT_PX - LINE_HEIGHT_PX;
  });
  const gridLine = { y: plotTop, width: 1, height: y - plotTop, color: GRID_COLOR };
  const grid = scale.ticks.map((tick) => ({ ...gridLine, x: getX(tick) }));
  y += LINE_HEIGHT_PX / 2;
  addLines(note, PADDING_PX, width - 2 * PADDING_PX);
  const height = Math.ceil(y + PADDING_PX);
  const background = { x: 0, y: 0, width, height, color: "#fff" };
  return { width, height, rectangles: [background, ...grid, ...rectangles], texts };
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function encodeSvg({ width, height, rectangles, texts }) {
  const createText = ({ text, x, y, isBold }) => {
    const font = { "font-weight": isBold ? "bold" : "normal", "dominant-baseline": "middle" };
    // XML cannot hold most control characters.
    const content = text.replace(/\p{Cc}/gu, "\uFFFD");
    return createSvgElement("text", { x, y, fill: TEXT_COLOR, ...font }, content);
  };
  const font = { "font-family": FONT_FAMILY, "font-size": FONT_SIZE_PX };
  const svg = createSvgElement(
    "svg",
    { width, height, viewBox: `0 0 ${width} ${height}`, ...font },
    ...rectangles.map(({ color, ...box }) => createSvgElement("rect", { ...box, fill: color })),
    ...texts.map(createText),
  );
  return new Blob([new XMLSerializer().serializeToString(svg)], { type: "image/svg+xml" });
}

function encodePng({ width, height, rectangles, texts }) {
  const canvas = new OffscreenCanvas(width * PNG_SCALE, height * PNG_SCALE);
  const context = canvas.getContext("2d");
  context.scale(PNG_SCALE, PNG_SCALE);
  for (const box of rectangles) {
    context.fillStyle = box.color;
    context.fillRect(box.x, box.y, box.width, box.height);
  }
  Object.assign(context, { fillStyle: TEXT_COLOR, textBaseline: "middle" });
  for (const { text, x, y, isBold } of texts) {
    context.font = getFont(isBold);
    context.fillText(text, x, y);
  }
  return canvas.convertToBlob({ type: "image/png" });
}

/** `getFigure` runs at each download. `fileName` has no extension. */
export function createImageButtons(getFigure, fileName = "chart") {
  const buttons = Object.entries({ png: encodePng, svg: encodeSvg }).map(([extension, encode]) => {
    const onclick = async () =>
      downloadFile(`${fileName}.${extension}`, await encode(layOutFigure(getFigure())));
    return createButton(`Download ${extension.toUpperCase()}`, onclick, "quiet");
  });
  return createElement("div.row.downloads", {}, buttons);
}
